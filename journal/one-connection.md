# One connection a server, and the way to 60,000

## The problem

A server has six nodes, and each kept its own connection to a replica of group 0. At 6,000 servers that is 36,000 handshakes after every
start, and 9,255 files on a replica. A lost replica left its taps without news for up to 13 s, and a tap that has not heard of a failover
refuses the heir. The limits on nodes, chains and the seed's size also ended a cluster at about 13,000 servers.

## Options

| Who holds the connection | Why not |
|---|---|
| One process for the whole server | The verifier's crash would stop inline taps, and its memory is what floods attack. |
| The supervisor, or a seventh process | Nodes may run under units of their own, with no supervisor. A new process needs a port, a certificate entry, and a fallback for its own death. |
| A tap | The verifier's heartbeats would wait behind a flooded tap's pulls, and its silence costs it its chains. |
| **The verifier, and then the next node that runs** | Chosen. It already calls every 400 ms, so it finds a lost replica first, and its taps come along. |

Only the chosen one was built. The senior sends a junior's sync on as it is, so replicas judge it as before, by the one certificate. That makes
the senior's gate the whole of promise 10 here: it lets by only its own server and enrolment. Juniors find their seniors by ports in the
certificate. Learning them from the cluster would have cost the 36,000 handshakes once more at each first start.

The weak point is that a verifier's silence is just when its taps need news. A kill resets their connections, but a pause does not. Pinging
twice a second would be 60,000 more local calls a second in the fleet, so a tap asks only at a sign: a verifier stops pulling, or a stranger
asks for a chain. With the second sign alone, a paused or cut-off verifier's verdicts stopped for 2.0 and 2.4 s, against 1.6 and 1.7 s
before. With both it is 1.6 s again (`faults --only verifier_pause,verifier_cut`, three to five of each).

## Figures

`bench control --seconds 5`: 6,000 simulated servers of four nodes, one run each.

| | Before | After |
|---|---|---|
| Most connections on a replica; with the leader lost | 4,892; 6,056 | 1,249; 1,543 |
| Connections made in 20 s without a leader | 88,860 | 42,717 |
| 1% of servers destroyed, until all chains have a verifier; with the leader too | 1.6; 5.7 s | 1.6; 4.1 s |
| The leader's logic, on a machine at a load of 60 | 0.28 cores | 0.26 |

With `--servers 26000 --chains 50000`, which the old limit on nodes refused, a replica had 5,296 connections and 7,053 at the worst. Repairs took
2.1 and 4.2 s, no chain moved needlessly, and the leader's logic took 0.81 cores.

Over real TLS, with 600 servers of six agents and the controller killed (`fleet init --agents-only`), the busiest ledger node had 1,073
files before and 369 after. The agents shared six cores of a machine at a load of 75, so both runs moved hundreds of chains, and they
took 10 and 20 s to join. A crowd now makes both ends of five local handshakes a server, so it needs more cores than it did.

## What went wrong

- My first run of that crowd never joined. Starved seniors missed the 150 ms that a doubt allows, so taps left them, came back 2 s later, and
  left again, with handshakes each time. A doubt that fails now doubles the next one's wait.
- A verifier's loyalty to a slow replica had grown with the cluster, to 3.5 s at full size. Counting servers in place of nodes cut it so far that
  three stalls of 1.25 s sent away 65% of a replica's callers. It is now 0.5 s more in any large cluster.
- A tap that had gone to the replicas looked for its seniors only after an answer. Cut off and healed, it sat out a wait of 10 s with its
  verifier in reach. It now looks on a timer.

A verifier that runs, and is alone in being cut off from the ledgers, still holds up changes of settings for its taps. They could leave it
after a while, but they cannot tell that from an outage of group 0, in which 30,000 of them would then call the replicas.

## What still follows the clock

**Nothing in this section is built, and its counts are reasoned from the code.** S is servers, and there is a verdict group for each 150. A call costs
a replica about 50 us with its TLS, going by [the crowd of 36,000](placement.md#36000-nodes-over-real-tls).

| Work | Today, at 6,000 | Design | Then, at 6,000; 24,000; 60,000 |
|---|---|---|---|
| Syncs | 3.75 S a second: 22,500 | Juniors' revisions ride in the senior's sync, and one is held for the server: 2.5 S | 15,000; 60,000; 150,000 |
| Threads that answer them | Five | Ledger nodes follow group 0 as learners, one for each 1,500 servers | 5; 16; 40, each with 3,750 calls a second at most, or 19% |
| Beats at the leader | 22,500, with 80,000 loads, and a scan of every verifier ten times a second | A replica judges its own callers' silence. It sends only changes: overdue, back, a load that has moved by a tenth, an awaited revision. | 13 batches a second from each, and about one load a minute from each active chain |
| The balancer's pass | 79 ms in one callback | One group's chains at each tick | 2 ms at any size |
| Appends and freshness reports | 40,000 to 80,000 | A report rides with the append, at most every 100 ms, and goes alone only after 300 ms | About 700 a second for each leader, at any size |
| Raft entries | 21,000 | The 12 ms that a leader already gathers become one entry, in a new command format | 83 a second for each group |
| Scans for followers | 800,000 | A leader holds each poll, and lists the chains that an entry or a report has changed | One step for each append, and for each late chain |
| Pulls | 0.7 to 2 million | A witness is pulled only for chains whose tagger or exit has logged a packet, and holds one call open for strays | Follows rounds: under 2 a second for each remote tap of a slow chain, and none for an idle one |

An idle chain needs no word from its witnesses because a block begins at the tagger, and whatever reached the tenant passed the exit. Both are on
the verifier's server. A packet that is injected and dropped again inside the chain would be told late, and dated until then, as a replay's
strays already are.

Today's leader needs 0.81 cores for its logic alone at 26,000 servers, against a target of 33% at 24,000. The first four
rows remove all that grows with S from its thread.

**Cells are the other way, and suit the reference placement badly.** A chain's witnesses are on servers drawn at random. With cells of 500, a
server's 20 witnessed chains would belong to about 10 of 12 cells, and it would need a connection to each, or every cell a copy of the others'
chains. That copy is what a learner is. Cells would be needed only when one state no longer fits a machine.
