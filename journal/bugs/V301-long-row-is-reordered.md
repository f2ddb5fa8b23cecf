# V301: With six or more functions on the tagger's server, holds reorder a sender that changes its CPU.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** With eight functions, 916 of 290,776 were overtaken.

**Cause.** A fence made 8 laps of the backlog, and a frame makes one for each veth. So the fence called frames through that still had hops to go.

**Fix.** After its 8 laps a fence goes on while anything else is in its CPU's backlog, or on a host with rings while one waits to be polled. A busy CPU always has something, so that ends after 64 more laps, or 1,024 for rings: four veths or a ring for each of 15 functions.
A trial made 40 laps always. That was a guess too, and made each spell and each parked batch pay for it.

**Cost.** A few reads for each fence. Two fences on one CPU keep each other going for the 64 laps, as does a kernel that does not tell where its run queues are.

**Test.** `ShapeTest.V301_*`, with 50 veths, which fails without it. `tests/bugs/plane/long_row_is_reordered.py` passed its one run; it has no mark, since the GoogleTest covers the fix.
