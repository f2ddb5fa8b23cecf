# N74: A function's own heartbeat hid its blackout

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A firewall with `may_send` passed nothing for 15 s and sent a packet a second. There was no `blackout`.

**Cause.** The strays' verdict for its own packets counted as traffic that had passed.

**Fix.** Strays neither begin nor end a blackout.

**Test.** `Incidents.LossOnTheWayAndAFunctionsOwnPacketsHideNoBlackout`.

**Cost.** Pages of version 3.
