# N2424: A function with `normalize` that clears "don't fragment" and then fragments the packet is accused.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** permissions.md allows both changes, and names pf's `no-df`. From files, 100 such datagrams gave 200 `inject` and 100 `drop` (2 of 2 runs), and TCP is accused too. Either change alone gives no finding.
The build before 1ff360d4 also accused it, with 100 `inject` and 100 `modify`. It was not tried live.

**Cause.** Not traced. The flag seems to be excused only for a packet that leaves whole.

**Cause, traced.** A packet with the flag was in none of the indexes in which a fragment is sought, live too, and left no mark when it was given up.

**Fix.** Any packet may be cut, if the fragments lack the flag.

**Cost.** Those indexes and marks hold more packets.

**Test.** `Fragments.N2424_*`, which fails without the fix. The script that first showed the bug passes, with and without `--control`.
