# N406: after a flood of first fragments, a firewall's "reassembly time exceeded" is accused

Status: open

**Found by.** A developer (a model), as a limit of the fix of N380.

**How it showed.** In a unit test, the error about a first fragment gets no tie once 196,608 others have been dropped since. One that comes after 90 s
gets none either.

**Cause.** The table of dropped first fragments is bounded, and nothing records that it has pushed one out.

**Fix.** None tried.

**Test.** `Errors.Open_N406_OneMayComeAfterAFloodOfFirstFragments`.

**Cost.** None yet.
