# N3223: While a receiver's first address drops connections, every push waits 3 s for it, and most take over 5 s.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 73ce32a2. It is left of N2824, and 518afbab has it too.

**How it showed.** push.md: "Each incident arrives at least once, within 5 s of being saved". A webhook's name has two addresses. The first drops each SYN, as a dead machine or a broken IPv6 route does.
Of 20 incidents, 13 took from 5.1 to 6.7 s, the last as long as the first (2 of 2 runs). `push list` says `ok`. In the control the first address refuses connections, and none took over 1 s.

**Cause.** Only read. `first_address_` moves only after a try that delivers nothing. `Errand::connect` goes on to the second address within the try, and does not say so.

**Test.** `tests/bugs/clients/silent_first_address_delays_pushes.py`.

**Fix.** That of [N3220](N3220-gateways-all-try-hung-address.md): pushes stay with the address that took the last. Only the first took over 3 s.
The script is marked as fixed. It now counts the SYNs that the first address drops, and not seconds, since no test may check speed.

**Review of the tests,** by a second model. Counting SYNs is right, but the script then failed only if all three later pushes tried the silent address, so it was less strict than before. It now makes nine later pushes, and fails if two do.
We saw it fail on 73ce32a2, and pass three times with the fix.

**Second review of the tests,** by another model. Failing at two pushes in nine is about as strict as the first script's three late ones in 14, though the 5 s are no longer checked; it failed on 73ce32a2 and passed on 2895c75c (1 run each).
