# N2824: While the server at a receiver's first address hangs, nothing is pushed to the sound one at its second.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** push.md: "Each incident arrives at least once, within 5 s of being saved". It does not speak of names with several addresses, so this may be read as a receiver that fails.
A webhook's name has two addresses. At the first the kernel takes connections and nobody reads them, as when a process is paused. The second got nothing in 60 s from either of two gateways, and `push list` said "failing: it did not answer in time" (2 of 2 runs).
In the control the first refuses connections, and the second gets the incident.

**Cause.** Only read. `Errand::connect` goes on to the next address only if TCP fails, and each try begins with the first. A name server that rotates its answers would hide this.

**The earlier test.** `tests/bugs/clients/push_sticks_to_hung_address.py`.

**Fix.** After a try that delivers nothing, the next begins at the next address, and stays there while that works.

**Test.** `Subscriptions.N2824_*`, and the same script, now marked as fixed.

**Review of the tests,** by a second model. The choice of address has moved to the courier, so the old unit test had nothing left to test. Its script is unchanged, and those of N3220 and N3223 check that pushes go on to the next address and stay there.
