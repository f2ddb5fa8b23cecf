# N2701: verify refuses captures that were made alike, if a firewall rejects a busy protocol such as ESP or GTP-U.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** A third of the packets are ESP, and a firewall with `reject` answers each with an ICMP error. `verify` exits 2 with "capture both alike", and no block has a verdict (promise 2). The fix of H813 caused it: before, it exited 0.
It hides tampering too (promise 4). A function that spoils the inner IP header of all 200 GTP-U packets, among 400, got 200 `modify` and now gets the refusal (one run).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `form_of` now has a form for each such protocol, and `form_beyond` takes any other frames, even permitted answers, for the same packets unwrapped.

**Test.** `Around.N2701_*` has replaced the tester's script, which failed before the fix.

**Fix.** ICMP packets that only the other capture has are not frames in a form's place. Nor is UDP a wrapping if the other capture has datagrams to that port.
