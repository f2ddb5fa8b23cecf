# H103: A busy firewall that may drop only some packets reads as silent when it drops them, so the blocks are of unknown contents and show no policy drops.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: `function_silent` means that it "let nothing out at all". networks.md: `drop` with a selector is `may_drop` "for those packets".
- **Seen.** `allow = ["drop udp port 2323"]`, 10 blocked and 200 passed a second: about 20 of 30 blocks are of unknown contents, and 0 of 100 policy drops are counted. A like run raised `coverage_lost`, and no `blackout`.
- **Cause.** The selector makes a leg with its own `Counter`, and `Counter::was_silent_on` (`decide/counter_limits.cc`) looks only at that leg's `last_exit_`.
- **Runs.** 4 of 4. Not run on 207f277.
- **Fix.** Share the last exit among a function's legs, and have the sieve keep it for each.

**Test.** `tests/finds/core/narrow_drop_reads_function_silent.py`, which is expected to fail.
