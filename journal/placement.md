# The control plane: who hears what, and where chains go

Unless it says otherwise, each figure is from `chainwitness-lab bench control`: the real agents, replicas and controller
in the simulator, with 6,000 servers, 24,016 nodes and 40,000 chains. Delays and connection counts are simulated. CPU is
real, but covers only the leader's own logic, with no TLS or sockets. It is also pessimistic: one thread ran all 24,000
nodes, so caches were cold, on a VM that other builds were loading (load average 20 to 60). One run each, seed 1.

## The problem

A dead verifier must be noticed in about 1.5 s, and a new key must reach a chain's taps in milliseconds. Yet the
controller must stay under one core, and no node may hold over 10,000 connections.

One call does all of it. An agent's sync is a long poll that also carries its heartbeat and load. It is held for 400 ms,
or 4 s for a tap, on whose liveness nothing hangs. Every record has its own revision, so the answer is "your records
after revision r", pages end anywhere, and no replica keeps state for a client. A tap or verifier also gets the list of
ids to keep, which replaces tombstones.

## Where verifiers send their heartbeats

| | First: verifiers call the leader, taps the followers | Now: both call any replica, and followers relay heartbeats every 50 ms |
|---|---|---|
| Calls to the leader a second | 14,492 | 3,997 |
| Leader's logic, cores | 0.29 to 0.40 (wall time) | 0.23 |
| Most connections on a node, steady | 6,016 | 4,892, start-up included |
| The same, through start-up and a lost leader | 20,060 | 6,048 |
| 1% of servers destroyed, until every chain has a live verifier that knows it | 1.3 to 1.5 s | 1.5 s |
| The same, with the leader destroyed too | 3.4 to 3.5 s | 3.5 s |
| A new key, from the operator's call to every tap | 2 ms | 2 ms |

The first design looked fine while I counted only steady state. It cannot meet the limit through a failover: a new
leader still holds its 4,500 taps' connections when 6,000 verifiers arrive. It is not kept behind a flag; `bench control`
at the commit "Try every member when evening out replicas, and add bench control" runs it.

Relaying alone still gave 16,511. Most of that 20,060 had another cause: while a cold cluster elected its first leader,
agents tried one replica after another, and the runtime keeps a connection for 60 s. A replica in its first second now
says "ask me again".

The relay has a price. A verifier's silence may be its relay's, so a break in the relay excuses it for up to 1.5 s more.
A verifier that dies together with its relay is replaced in about 3 s.

| Other shapes | Leader's logic | Most connections, with the leader lost | Repair, and with the leader lost |
|---|---|---|---|
| A pool of 40 verifiers (`--pool 40`) | 0.14 cores | 4,554 | 1.5 s, 3.5 s |
| Three replicas (`--replicas 3`) | 0.28 cores | **12,027** | 1.5 s, 3.5 s |

Three replicas at this size are still over the limit.

A group 0 with no leader for some seconds made every agent visit, and stay connected to, every replica: 102 connections
on each in a test with 100 agents. Agents now hang up on the replica that they leave. That alone would trade connections
for TLS handshakes on the very nodes that must hold an election, so after three refusals in a row an agent stays put, for
longer as the outage goes on. At full size the peak was then still 13,318: the deposed leader counted itself in touch for
a second longer than its followers did, and their agents all came to it. It now gives up when they do.
The peak through 20 s without a leader is 7,344, at the price of 121,000 new connections, and no chain moves afterwards.

## Not declaring everyone dead

Silence counts only while the controller could have heard. A new leader, or one whose own ticks were over 500 ms apart,
starts counting 1.5 s later. If over a third of the verifiers are overdue together, the limit is 4 s. A wrong failover
is safe, since the ledger lets only the newest assignment write, but it costs a replay. The tests pause, power off and
cut off the leader and the relays for 0.2 to 6 s, over 70 seeds, and no chain moves.

## A verifier that reaches group 0 but not its taps

Its heartbeats kept it its chains for good. It now lists the chains whose taps are silent. It cannot tell its own broken
links from dead taps, and asking the replicas about each tap would take 5 s, so the controller simply tries one other
verifier. Two things would then flap. The chain would go home after 30 s, and in a pool the emptied verifier would
attract other chains, so balancing avoids it for a time that doubles. A chain with dead taps would tour the fleet, so it
is tried once in 16 minutes. In the simulator the chain moves within 5 s, and at most 4 more times in 200 s; one with
dead taps moves at most once.

## Balancing without flapping

Verifiers report packet counts, and the controller smooths them over 2 s. A chain goes home below 70% and is shed above
90%. Any other move must lower the greater of the two loads by 5 points, so with steady loads the moves end. In the pool
of 40, with Zipf loads, it made 83 moves in the first 15 s and one in the next 20 s. A test with loads that wobble by 20%
allows three moves in 300 s.

Measuring verifiers' CPU instead of packets would catch chains that are dear for other reasons, such as heavy evidence.
It was not tried.

## A fixed number of groups

Making groups on demand needs an empty disk to found one, which is just what a node with a wiped disk must never do. So
`init` founds them all, and growth moves replicas. A move lists the newcomer first, and drops the leaver only when the
group's leader reports the new members committed. A node erases a replica only on a view that passed a read index since
it started, because a deposed leader's view could predate its joining.

## Bugs that the checks found

- **The balancer held up the leader for 0.29 to 0.34 s**, about an election timeout. It walked 40,000 protobuf records
  and looked up each exit by name. With a dense table of host and group, the longest callback is 79 ms. Applying chains
  still has callbacks of 0.15 to 0.27 s here. I guessed at the command that places 2,000 chains, but with 500 the longest
  was 0.22 s and placing took 7.9 s instead of 1.9, so that was undone. The cause has not been found.
- **Replacing all of group 0 quickly stranded a node for good.** Taps learned new members only when their 4 s hold ended,
  by when every address they knew was gone. A change of group 0 now wakes everyone.
- **The same test then showed a needless failover.** A replica that is voted out never learns so, and kept serving its
  verifiers an old member list until it was switched off. It now sends them away as soon as it is named to leave.
- **A new ledger node got one replica, not three**, when it shared a host with an old one. The planner tried to move only
  each group's busiest member, which would have put two replicas on that host.

## On real processes

`chain apply` of 40,000 chains with three functions each, all on one set of taps, took 13.4 s, and 6.6 s when repeated
with no change. Over 3 s of each is the command's own CPU. The load average was 75.

A verifier stopped with SIGSTOP lost its chain after 1.20, 1.21 and 1.24 s. With a sixth ledger node started, draining
one of the five moved its three near-empty replicas, group 0's included, in 1.9 s.

## Random faults

`Churn` in `tests/control_plane` kills, pauses and cuts off nodes on lossy links while the operator drains nodes and
changes chains. Afterwards every node must come into step, every group must be whole, and no key rotation may be lost or
doubled. It passed 400 seeds (`CHAINWITNESS_SEEDS=400`), and found nothing that the scripted tests had not.
