# N3220: With three gateways, one refused push moves a destination to its receiver's second address for good, even if that hangs.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** push.md: "Each incident arrives at least once", and a receiver that fails is tried "at each of its addresses in turn".
A webhook's name has two addresses, and the server at the second hangs. The sound one at the first answers one request with 503.
It then got nothing for 120 s, while the hung one got 10 connections (2 of 2 runs). The incident stays in the ledger, and `push list` says "failing: it did not answer in time".
In the control there is no 503, and the incident came in 1 s. 518afbab does not have it: it came in 3 s.

**Cause.** Only read. It came with the fix of N2824. `first_address_` is not saved, and a `Subscription` that inherits an error always begins at 1.
A gateway gives way at its first failure, at most every 30 s. Three tries of 10 s take longer than that, so no gateway ever makes a second try.
[N3224](N3224-gateways-all-send-too-large-batch.md) has the same cause.

**The earlier test.** `tests/bugs/clients/gateways_all_try_hung_address.py`.

**Fix.** The courier names the address to try next: the one that took incidents, or the next after one that failed, in a ring that is sorted and so owes nothing to a name server's order. That and the batch's size are in the saved progress,
and a gateway that gives way after a failure saves them first. The index is gone.

**Test.** The same script, now marked as fixed, and `Subscriptions.N2824_N3220_N3224_*`. The tester saw the script fail without the fix.
