# N2963: `node remove` cuts off a running tap whose logs of a former chain are still to be read.

Status: fixed
Class: LOSS

**Found by.** A tester (a model) listed it as a lead, and a developer (a model) saw the command succeed in the simulated fleet.

**Cause.** `node drain` waited for those logs, but `node remove` asked only whether the tap still had a chain.

**Fix.** It is refused while the tap is up and has such logs. A tap that is down can still be removed, since it may be gone for good, and `server expel` never waits.

**Test.** `InEffect.N2963_*`, which we saw fail without the fix.
