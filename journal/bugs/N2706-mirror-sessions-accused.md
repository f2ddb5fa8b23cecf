# N2706: A mirror's own ERSPAN headers can be taken for the traffic's, and an honest link is accused of changing every packet.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 041d469f.

**How it showed.** Promise 4. Entry and exit are sessions 7 and 9 of one switch, and a third of the traffic is ERSPAN too: 600 `modify` of 600. With one session number, whose count skips one half way: 200 `modify` of 400.
The fix of H832 caused it: before, neither had a finding. With a plain entry, and such a mirror behind a NAT and at the exit, one dropped packet is 199 `modify`, where it was 1 `drop` (one run).
The script showed it in 10 of 10 runs, and its control in 0 of 10.

**Cause.** Only read. `shares_mirrors` is one flag for all the mirrors of two captures, at every depth, and a tenth of equal headers sets it.

**Test.** `Around.N2706_*` has replaced the tester's script, which failed before the fix.

**Fix.** Each pair of mirror ends is judged by itself. A difference is a finding only if nearly all of its frames have the same headers in both captures. If only some have, it is a doubt.
