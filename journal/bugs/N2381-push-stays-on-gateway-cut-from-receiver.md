# N2381: A gateway that cannot reach a receiver keeps its destination, though another gateway could serve it

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** push.md: "within 5 s of being saved". The link from the pushing gateway to a sound webhook is cut. After 35 s a critical incident has not come.
`push list` does say `failing`. It comes once that gateway is killed. 3 of 3 runs; the control passed. It also showed before the leases (1 run).

**Cause.** Only read. An offer lists only the tenants that its gateway cannot read. A failed delivery never moves a destination (`Pusher::is_own`).

**What closed it.** A gateway whose delivery fails takes a place behind the others in its offer, and the destination goes to the first. Each gives way at most once in 30 s, since a move writes to group 0. So a receiver that only one gateway reaches is found within seconds at first, and within 30 s of coming back.

**Test.** `Pushers.N2381_*`. We saw it fail without the fix. The tester's script passes.
