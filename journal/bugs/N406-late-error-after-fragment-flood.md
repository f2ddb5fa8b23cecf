# N406: after a flood of first fragments, a firewall's "reassembly time exceeded" is accused

Status: fixed

**Found by.** A developer (a model), as a limit of the fix of N380.

**How it showed.** In a unit test, the error about a first fragment gets no tie once 196,608 others have been dropped since. One that comes after 90 s
gets none either.

**Cause.** The table of dropped first fragments is bounded, and nothing records that it has pushed one out.

**Fix.** A fragment that is pushed out leaves a hash of its connection and id, which puts one error about it in doubt. Past about a million hashes they are only counted, and each puts one
"reassembly time exceeded" in doubt. The limit of 90 s stays: Linux waits 30 or 60.

**Test.** `Errors.OneMayComeAfterAFloodOfFirstFragments`. Its error is now a "reassembly time exceeded", as in the bug.

**Cost.** Up to about 40 MB for a chain under such a flood, by estimate.
