# N2602: A function that gets `nat` while its witness is paused or cut off is accused of altering every packet that it translates.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** Promise 4, and chains.md: "give it a permission, 2 s before you rely on that". A witness is paused for 8 s. After 1 s its function is given `nat`; the command exits 1, and the change stands.
From 3 to 6 s later it translates 120 packets, and the tenant is told of 119 `modify`, 1 `drop` and 1 `inject` (5 runs of 5). Without the pause there is no finding (2 runs of 2).
A cut did the same (1 run). A new `drop udp port 54` had its policy drops told as `drop` (1 run). It is a regression: 27175e74 had no finding (1 run).

**Cause.** Such a change is a new path, so `Grants` (N2601) has no part. The old core reads each old log to its end, and the witness's lasts until it hears.
`Recovery::end_logs` blinds the other points from their own ends, but both sides of the function are still seen. `OwnedChain::stale_from` sets no limit if the verifier itself heard in time.

**Fix.** `nat` no longer takes a new core, so N2601's rule covers it. And every old path has a gap at all its points from a second after the change, also if the verifier heard in time.

**Test.** `HeldPackets.N2602_*`. We did not run it without the fix. The tester's script passed on the real programs with the fix.
