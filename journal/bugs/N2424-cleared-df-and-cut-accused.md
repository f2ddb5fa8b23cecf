# N2424: A function with `normalize` that clears "don't fragment" and then fragments the packet is accused.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** permissions.md allows both changes, and names pf's `no-df`. From files, 100 such datagrams gave 200 `inject` and 100 `drop` (2 of 2 runs), and TCP is accused too. Either change alone gives no finding.
The build before 1ff360d4 also accused it, with 100 `inject` and 100 `modify`. It was not tried live.

**Cause.** Not traced. The flag seems to be excused only for a packet that leaves whole.

**Test.** `tests/finds/field/cleared_df_and_cut_accused.py`.
