# N3361: A node takes 3 s to read a fleet's settings that list no spare, so an inline tap that is started from them cannot forward within 1 s.

Status: fixed
Class: LATE

**Found by.** A tester (a model), from reading the fix of [N3225](N3225-spare-on-ledger-machine-drops-the-others.md), and then on the real programs of 8ab716aa.

**How it showed.** Promise 8: "An inline tap forwards again within 1 s of its restart". The settings had 63 ledger machines and 6,000 servers of four nodes, as when machines share the set-up folder.
`run` took 3.3 s of CPU before it looked for its node, where 73ce32a2 took 0.16 s (1 run each). No tap was started.

**Cause.** `imply_spares` checks all the settings once for each ledger machine.

**Test.** None, since no test may check speed.

**Fix.** A spare is compared only with the nodes of its own machine, by their ports. The whole is checked once, as before. We did not time it again.

The tester ran the same settings again: 0.28 s (1 run).
