# N295: `node drain` called an old exit safe while a witness that left with it still sent to it

Status: fixed

**Found by.** A tester (a model), on the real programs. Its figures are not our own runs.

**How it showed.** One change took out a slow function and replaced the exit. The old exit was safe after 0.1 s, and about 265
packets were lost when it was stopped.

**Cause.** The fix of N90 waits for departed taps, and an exit was never listed as one.

**Fix.** An exit departs as the other taps do. Its own answer is not awaited, since it sends nothing into the chain: a dead one
would otherwise keep injections from being told until it was removed.

**Test.** `Rollout.NorIsAnExitToWhichThatWitnessSends` and `Rollout.ADeadExitThatIsReplacedKeepsNoPathOpen`.

**Cost.** An exit's drain takes 3 s longer, and for those 3 s an extra packet reads `late_or_injected`.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
