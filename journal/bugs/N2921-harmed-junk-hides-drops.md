# N2921: Junk that a later hop alters, leads round or holds makes the verifier skip, and drops beside it go untold.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in the simulator, looking for N2761's mistake elsewhere.

**How it showed.** A link injected 20,000 packets a second, and the last link altered them. With 64 MiB the verifier skipped three times, and the tenant's one drop was not told.

**Cause.** An extra packet was named for every entry that it might be, junk included. A missing one was named if any extra one fitted it.

**Fix.** No name is kept for junk. Its extra half is counted and forgotten, and its missing half is then counted as a sequel. Lost junk is now counted on a chain with mirrors too, which has no test.
Our first try took an entry for the tenant's until the hop above had read it. Too many are unread, so it still skipped. The second told some rerouted junk as a sure `drop`, which the test caught.

**Test.** `HarmedJunk.N2921_*`. A first form of the test for altered junk failed without the fix. The final ones, with 96 MiB, were not run without it.

**Cost.** Such junk reads as `inject` and `drop`, with the true deed in their `or` lists. Meanwhile the tenant's own drops may be told as sequels.
