# V605: Ten port changes a second on chains of 1,000 ports and 64 servers, with 30 gateways, cause one or two elections a second

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Promise.** B12 and S4: there was no fault. The limits are 1,024 ports and 64 instances, and the fleet's runs had 30 gateways.

**Seen.** 20 and 33 elections in 15 s, and changes took up to 4.8 s. None failed. With 12 gateways and one such chain there was no election, and the leader took 64 ms for each change.

**Cause** (read; the control differs only in the number of taps). `show_ports_to` in src/control/ports.cc calls `taps_for` for each port, which looks up each of the chain's 128 taps. `review_watchers` does that for every gateway in one turn, with no `warn_busy`.

**Fix.** Map servers to taps once for a record, and share the gateways' page as `SharedNews` does the ledgers'. Better, send only the row: even the control costs the five nodes 63 to 73 ms for each change.

**Test.** None in this repository fails for it yet.
