# N526: a new key leaves about a second without a clean verdict, where the manual says half

Status: open

**Found by.** A tester (a model) suspected it, and a developer (a model) showed it on the real command.

**How it showed.** In 36 rotations at 2,000 packets/s, the time without a clean verdict was 0.3 s in 8, 0.8 to 1 s in 19, and 1.3 to 1.8 s in 9, on a busy machine.
The mean is 1.0 s on 9bb1a7a too, and 0.5 to 0.6 s at 100 packets/s. No verdict was wrong.

**Cause.** Read from the verdicts, not traced. The old log's undecided blocks get only the `settings_changed` record, which reached back 0.6 to 1.2 s.
At this rate the new log's first block usually reads `tap_blind` too, for all of its 0.5 s, probably since its first packets passed a tap that had yet to change.

**Fix.** None was tried. Left to try: the tagger ends a new log's first blocks early, or the taps keep the old log until its blocks are decided.
See [settings-changes.md](../settings-changes.md).

**Test.** `tests/bugs/clients/new_key_costs_a_second.py`, expected to fail.

**Cost.** None.
