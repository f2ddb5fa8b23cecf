# N90: `node drain` called a witness safe to stop while it still forwarded

Status: fixed

**Found by.** A tester (a model), on 9bb1a7a. Its figures are not our own runs.

**How it showed.** It said so after 0.12 s, and about 110 packets inside a slow function were lost.

**Cause.** A tap's drain looked at its chains, which leave out those that it lingers on.

**Fix.** It is not safe while any chain lists it as departed, and the command waits for that.

**Test.** `Rollout.AWitnessIsNotSafeToStopWhileItLingers`.

**Cost.** The command takes 3 s longer.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
