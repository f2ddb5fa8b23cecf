# N8500: Beside a tenant's flood, a neighbour's write now and then takes over 300 ms.

Status: open
Class: LATE

**Found by** a developer (a model), in simulated time, when the gateway's tests moved to edition 6.

**How it showed.** In `ATenantThatFloodsFromManyVerifiersWaitsAlone`, 80 verifiers flood links of 8 MB/s. Of seeds 1 to 6, one passes the test's 300 ms in each edition: seed 1 in edition 6 with 374 ms, and seed 5 in edition 5 with 301 ms.
The two bytes that edition 6 adds to each stamp are enough to change which.

**Cause.** Not found. The admission's window stayed near 1 MB, which is 125 ms of a link, but some commits took up to 295 ms. So the rest of the wait may lie in how Raft fills its links.

**Tried.** Nothing yet. The test keeps its seed, its bound and edition 5, in which it always ran.

**Test.** `BusyLedger.Open_N8500_*` is expected to fail: it runs the same flood with seed 1 in edition 6. Any change of a message's size can move the failing seed, so its passing alone does not show a fix.
