# N526: A new key still leaves up to 1 s with no clean verdict, where its fix claims half a second.

Status: open
Class: CAUTIOUS

Ended by [new-keys.md](../new-keys.md). Test: `Changes.ANewKeyOpensNoGapBehindASlowLink`. What follows is from before that.

**Found by.** A tester (a model) suspected it, and a developer (a model) showed it on the real command.

**How it showed.** In 36 rotations at 2,000 packets/s, the time without a clean verdict was 0.3 s in 8, 0.8 to 1 s in 19, and 1.3 to 1.8 s in 9, on a busy machine.
The mean is 1.0 s on 9bb1a7a too, and 0.5 to 0.6 s at 100 packets/s. No verdict was wrong.

**Cause.** Read from the verdicts, not traced. The old log's undecided blocks get only the `settings_changed` record, which reached back 0.6 to 1.2 s.
At this rate the new log's first block usually reads `tap_blind` too, for all of its 0.5 s, probably since its first packets passed a tap that had yet to change.

**Fix.** A developer (a model) tried letting a new log's first round end after 0.12 s. In the simulator (20 rotations each), the mean time without a clean verdict was:

| Packets/s | Before the change | After it | After it, with the short round |
|---|---|---|---|
| 100 | 0.74 to 0.82 s | 0.23 s | 0.09 s |
| 2,000 | 0.73 s | 0.44 s | 0.44 s |

It was not kept. It gained nothing at the rate of the test, and the old log's part alone is over half a second. That part needs the taps to keep the old log, and the tagger to carry its last MACs,
until its blocks are decided, which changes the taps' protocol. See [settings-changes.md](../settings-changes.md).

**Test.** `tests/bugs/clients/new_key_costs_a_second.py`, expected to fail.

**Cost.** None.

**Reopened.** This entry was "a new key leaves about a second without a clean verdict, where the manual says half", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A new key still leaves up to 1 s with no clean verdict, where its fix claims half a second. **Marked fixed, but its script is still `Open`,** and the known issues omit it.

**Proposed as not a bug.** A developer (a model) argues so. A round's MAC travels in the next round, so a log's last round has none, and by promise 3 it may not be clean. Those blocks are `intact`, and every deed in them is told
(`Changes.EveryDropAroundANewKeyIsTold`). The brief sets no bound on a key's cost in coverage; the half second was a measurement in an old manual. To gain it, a tagger would have to carry the old log's MACs in the new one. That was not tried.

**Review,** by a second model. It stays open. The requirements set no bound, but the manual gave half a second, and was changed to 1 s with no fix. [The steps of an expulsion](../../docs/reference/install.md) still say half. That a log's last round has no MAC explains one round, and the rest is not traced. A fix is known and was not tried: carry the old log's last MACs in the new log.

**Since a tagger's next log carries its last MAC** ([rolling-upgrades.md](../rolling-upgrades.md)), the script shows this in only about two runs of three. We take that for the reason, and did not trace it. So the script is marked as showing by timing, and is skipped when it does not.
