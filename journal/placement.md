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

A third was the wrong line for a large fleet, where one slow replica silences a fifth. [On 1,000 machines](fleet.md#full-width-1000-machines)
each wrong failover cost claims and handshakes on the same nodes, which silenced more verifiers, until about half had lost their chains.
The limit is now at least 10 ms for each suspect that has chains: unchanged up to 140 of them, and 12 s for 1,200. The price is that a real loss
of 1,200 verifiers waits as long. A cap on failovers a second was the other choice; it would still have moved live verifiers' chains, only more slowly.

In that run group 0's replicas also shared their thread with about three groups of verdicts each, and used 0.9 to 1.0 cores. Alone they
[take 0.42](#36000-nodes-over-real-tls). A replica of group 0 now weighs one more for each 4,000 nodes, in founding and in
balancing, so it gets a node to itself when there are enough. A new role would have done the same, with one more thing to set up.
**Both changes have run only in the simulator.**

## A verifier that reaches group 0 but not its taps

Its heartbeats kept it its chains for good. It now lists the chains whose taps are silent. It cannot tell its own broken
links from dead taps, and asking the replicas about each tap would take 5 s, so the controller simply tries one other
verifier. Two things would then flap. The chain would go home after 30 s, and in a pool the emptied verifier would
attract other chains, so balancing avoids it for a time that doubles. A chain with dead taps would tour the fleet, so it
is tried once in 16 minutes. In the simulator the chain moves within 5 s, and at most 4 more times in 200 s; one with
dead taps moves at most once.

That rule misfired when whole servers died. On 206 machines, the 108 chains of 12 dead verifiers went to about 90 others, which all
reported dead taps, lost the chains again and were avoided for 30 s. I had blamed a lost relay; the controller's log showed one
chain taken from each, at the balancer's next turn. Replicas now relay the exits' heartbeats too, a tenth more, and a chain is
rescued only if its exit has reported a revision from after the chain's last move. Skipping every chain whose home verifier is dead
would have needed no heartbeats, but would strand one whose heir is cut off from live taps. Both cases have a test.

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
  seemed to have callbacks of 0.15 to 0.27 s, and smaller commands did not shorten them. They were the seed command, with its
  24,000 nodes, since the meter was not reset after it. Timed apart, founding takes 110 ms and the longest callback of an apply 49.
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

## 36,000 nodes over real TLS

The simulator has no handshakes, and they turned out to be the whole problem. `fleet init --agents-only` runs real ledger
nodes against 36,000 real agents, each with its own TLS connection, all started within seconds. The ledgers had five
cloud VMs of 4 cores, and the agents 13 to 45 of 8. Group 0's leader was killed for 10 s in each run.

    fleet init --control-hosts 5 --ledgers 10 --groups 1 --gateways 1 --rate 1000000 --chains 40000 --servers 134 \
        --agents-only --lead-in 0s --seconds 50 --kill-controller 15s --down-for 10s

| Build, one run each | Until all had joined | Busiest replica, cores | Most open files | A verifier's longest silence |
|---|---|---|---|---|
| As released | **never**, in 116 s | 0.99 | 121 | 31 s |
| Waits that double, and taps that spread their moves | **never**, in 99 s | 1.00 | 2,807 | 40 s |
| X25519 too | 20 s | 0.45 | **10,017** | 1.4 s |
| Replicas that even out their callers too | 18 s | 0.42 | 9,255 | 1.4 s |

- **Every handshake was wasted.** An agent gave a replica 0.6 s. The accept queue was longer than that, so each replica
  spent its whole core greeting callers that had left for another queue. After two such timeouts each wait is now twice
  the last. A tap also pauses for up to 0.25 ms for each node of the cluster before it moves, so that verifiers go first.
  The price is that, at full size, a tap can be out of touch for 9 s after it loses its replica.
- **I expected that to be enough.** A profile then showed 88% in libcrypto: these machines' OpenSSL settings put P-384
  first, and a handshake cost the server 3.4 ms, against 0.53 ms on X25519 and 0.93 ms on P-256. Links between nodes now
  give their own order, as they already did for ciphers. That overrides the machine's order, though not with a group that
  it left out here, and the certificates are on P-256 anyway. The gateway's HTTPS still follows the machine. X25519 without
  the longer waits was not tried.
- **The rush left 5,600 to 8,900 callers on each replica**, and one that returned got none. Relays now report their
  count, and a replica with 400 more than the emptiest sends it a few dozen taps a second.
- **About 7,000 chains were placed away from home**, as they were added before their verifiers had joined, and took a minute to
  come back. While verifiers are still arriving, new chains now wait and no silence counts, for at most 60 s. The wait of
  new chains came after the last of these runs, and is shown only in the simulator.

Adding 30,000 chains took under 30 s in each of these runs, start-up included. The long callback above was 64 ms with 1,500
servers; I did not look further for its cause.

## Random faults

`Churn` in `tests/control` kills, pauses and cuts off nodes on lossy links while the operator drains nodes and
changes chains. Afterwards every node must come into step, every group must be whole, and no key rotation may be lost or
doubled. It passed 400 seeds (`CHAINWITNESS_SEEDS=400`), and found nothing that the scripted tests had not.
