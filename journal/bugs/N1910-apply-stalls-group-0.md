# N1910: an `apply` that touches many busy taps in the kernel costs group 0 its leader

Status: open
Class: LATE

**Found by.** A developer (a model), who started the full fleet's control hosts on one machine. Nobody else has checked the class.

**How it showed.** The cluster had 10,000 chains with points in the kernel, and was given 500 more that lay on about 200 servers. Group 0 went through 20 terms in 26 s, since the caller
repeated the command whenever it failed. Gateways refused the operator meanwhile. The machine was loaded, and no verdicts were being saved.

**Cause.** `Watchers`, in src/control/chain_rules.cc, parses every point of every chain at the command's taps, three times, on the Raft thread. It had 42% of the replicas' samples.
`ClusterState` should index all places and tunnels, as it does the plain ones. `bench crowd` misses it because its chains have no points.

**Until then,** apply chains a few servers at a time, as the lab now does.

**Test.** None can show it in CI. The leader is lost only if one command takes longer than an election's timeout, which turns on the machine's speed. In the simulator a command takes no time.
To see it, take the sort out of `add_remaining_chains`, and start only the control hosts of [the full plan](../fleet-rehearsal.md#sizing-the-full-run).
