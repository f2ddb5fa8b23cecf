# N3226: `acknowledge` says "acknowledged" and exits 0, though the incident has outgrown what its user saw and is not acknowledged.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 73ce32a2. It came with the flags of N2962, which 518afbab lacks.

**How it showed.** tenants.md: "With those flags it covers only what you saw." There is no fault. An incident has over 100 altered packets, and `acknowledge ID --seen-packets 2` prints "acknowledged incident 1.0".
The incident is not acknowledged (2 of 2 runs), and its user is not told that it has grown. The page says "It has grown since you saw it, so it is not acknowledged". In the control it is given 100, and that holds.

The example in tenants.md is such a case: it gives `--seen-severity minor` for 1.37, which the page shows as critical. The command below it has also fallen out of its code block.

**Cause.** Only read. cli/tenant/acknowledge.cc looks only at the status, and not for `acknowledged` in the answer.

**Test.** `tests/bugs/clients/acknowledge_claims_what_does_not_hold.py`.

**Fix.** It says so, and exits 1. The example is mended. The same script is now marked as fixed.

**Review of the tests,** by a second model. N2633's scripted gateway now answers as a real one does, and its test asserts the same.
