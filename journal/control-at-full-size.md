# The control plane at 6,000 and 25,000 servers

## The problem

On 11 shared cores, a crowd of 6,000 servers joined in 31 s, and had not added 40,000 chains 75 s later. In group 0's replicas, OpenSSL had 26 to 29% of the samples,
and look-ups by name led the rest. A developer (a model) found the other costs by reading for work that multiplies two sizes of the fleet.

## What changed

The steps were measured only together, since the shared machine was too loaded to tell them apart and a quiet one was scarce.

| Cost | Was | Is |
|---|---|---|
| Handshakes | On the Raft thread | On two other threads |
| A caller whose callee has yet to check its certificate | Left after 2 s, and came back with a new handshake | Waits 10 s for the first frame |
| Placing a batch of chains | Built a pool of all verifiers and chains | Takes the spares and the chains' own servers, which alone may hold them. The choices are the same. |
| Telling a ledger node of a change | Searched all tenants, and copied each whole record to send five fields | Neither |
| Groups | Every verifier got all: 10 million records at 25,000 servers | Each gets its chains' |
| `status` | The gateway's thread wrote megabytes of JSON | Another thread does |

Moving handshakes aside makes them no cheaper. With the machine's load over 140, the new threads took most of the ledgers' time while callers gave up, and group 0 stopped answering.
In TLS 1.3 the caller finishes first, so it took a callee that was still in the queue for a dead one. That is the second row.

## Runs on a quiet machine

Single runs of `bench crowd`, on 32 cores of an AMD EPYC VM, with those changes.

| 6,000 servers, 40,000 chains | |
|---|---|
| Joining; adding the chains | 8.2 s; 21.1 s |
| Verdicts | 241,067 a second, 99.992% within 2 s, none lost or wrong |
| Ledgers and gateways | 17.6 cores |
| Current again after a killed verdict leader; controller; gateway | 2.4 s; 2.2 s; 1.7 s |
| After a silent controller; a restart of group 0; a cold start | 3.4 s; 5.2 s; 12.3 s |
| A silent tenth: current; all chains claimed | 1.9 s; 4.0 s |
| A silent zone: the same | 6.9 s; 8.6 s |
| Needless moves | 293, all when the zone was lost |

25,000 agents joined in 49.3 s. The three busiest threads, which we take for group 0's replicas, were then at about 90%, and 160,000 chains had not been added 130 s later.

## What those runs led to

- **The zone.** A new verdict leader confirmed the silence of any verifier that had not found it in 2.5 s, though the slowest took 6.9 s. It now waits 8 s for one that it has never heard.
  The lost zone's own chains may be claimed later for that, but they have no taps to be judged by.
- **Heartbeats.** 25,000 servers make 81,000 syncs a second, 62,500 of them by verifiers. Moving those to the verdict groups would be the thorough cure. We hold them longer beyond 8,000 servers,
  which keeps the verifiers' at 20,000 a second and costs up to 0.85 s in finding a death.
- **A zone that comes back.** In the [rehearsal](fleet-rehearsal.md), a cut-off zone's 1,700 chains went to eight spares, which could not reach their taps either. They were behind for 12 to 18 s after the cut ended,
  while they went home at 32 a second. Now a chain that its heir could not reach goes home as soon as that returns. Leaving such chains where they were was rejected: until an heir has tried, the controller cannot tell
  a dead verifier from a cut-off server sooner than a tap's 5 s. This is tested only in the simulator.

## After those changes

One more run of each. This time the VM's cores waited for their host, for 175 s and 692 s in all, against 29 s and 7 s before. So the two rounds do not compare well.

| Run | Result |
|---|---|
| 6,000 servers, with only the zone's fault | Joined in 9.2 s, and added the chains in 29.2 s. 99.93% of verdicts came within 2 s, and none was lost. Current in 3.3 s, all claimed in 10.6 s, and **42 needless moves**. |
| 25,000 agents | **Joined in 89 s, and group 0 lost its leader** when 21,364 chains had been claimed. The loss of a tenth was not reached. |

So the longer hold has no measured gain, and our guess that heartbeats were the main cost is unproved: one thread stayed full while the others eased.
The next step is a profile of group 0's leader at that size. Our suspects are the controller's passes over all verifiers, ten times a second, and that it sends each chain twice to each of 66 ledger nodes.
The 42 moves are not traced. We suspect that the allowance for a crowd of suspects shrinks as the dead are emptied, while a few live ones are still looking for a replica.

## Where the leader's time went

The shared machine could not hold 25,000 agents. So a trial program built that state, with 160,000 chains that have points in the kernel, and timed each part of the leader's work on one loaded core. These are single runs.

| Work | Before | After | By |
|---|---|---|---|
| Finding silent verifiers, ten times a second | 5.5 ms | 1.1 ms | A verifier is looked at only when it could first be overdue. |
| Whether verifiers are arriving, as often | 4.8 ms | 0 | The roster keeps the last eight arrivals. |
| Lists gone back, and chains caught up | 5.3 and 7.6 ms | 0.1 and 0 | The roster lists the few that have any. |
| Planning replicas, twice a second | 27 ms | 2.6 ms | A node that is fuller than the best so far is passed over. |
| The balancer's longest turn | 198 ms | 21 ms | A pass takes 4,000 chains at a time. |
| Telling 66 ledger nodes of all chains | 26 s | 11 s | Assignments are packed. |
| A whole `status` | 900 ms in one turn | Not timed | 2,000 nodes a turn |
| Applying the chains, with the index of places | 20 s | 20 s | Its profile is flat. |

So our guess about heartbeats was mostly wrong. The controller's passes took 27% of the thread, and one `status` outlasted an election's timeout. The bench itself asks for that.

Two more changes were not measured apart. A leader of over 8,000 servers sends its callers to the followers.
A change of ports wakes no ledger node and no verifier; each node had made a sync for each.

**Undone:** a tap that was saving its news waited up to 50 ms before it synced again, to spare one of its two syncs. One simulated upgrade then covered 98.6% and not 100%, with `timing_noise` at its finish. We did not trace why.

**The warning never came in time.** A leader asks its followers for patience before it applies many bytes. But a real runtime writes to its sockets only between callbacks, and the warning and the work shared one. The simulator sends at once, so no test saw it.

**The 42 moves** were not from live verifiers at all. With 2,400 servers there were 54, and the log shows that spares shed them. The zone had taken the leader, and the next knew no rates for that zone's chains, so it piled them on the first spares in the circle.
Followers now hear every 3 s of the chains over 500 packets/s. The allowance that shrinks was real too, in the simulator, and now leaves the last of a crowd 3 s.

## At full size, after those changes

A developer (a model) ran each once on a quiet EPYC of 32 cores, with `--applies 4`, and with the two changes below. No older version was run in turn.

| Run | Result |
|---|---|
| 6,000 servers | Joined in 8.8 s, and added the chains in 29.6 s. All 66,039 timed verdicts came within 2 s, and none was lost or wrong. |
| Its lost zone | Current in 2.6 s, all claimed in 12.5 s, and **no needless move** |
| Its killed verdict leader, and its restart of group 0 | The bench saw no followed chain behind. Why that is so much better than before is not traced. |
| Its cold start | **10.0 s**, against a target of 5 |
| 25,000 agents | Joined in 48 s. **The chains had not been added 166 s later**, and some live verifiers had been taken for dead. |

**At 25,000 the limit is no longer the leader alone.** While chains were added, five product threads were 66 to 89% busy, which we take for group 0's replicas, and the machine 75 to 80%.
Each replica applies every chain, and serves a fifth of the syncs. A chain is told to its five taps twice, when it is added and when it is placed, and each telling costs a sync and then another once it is saved. That is up to 20 syncs a chain, or 3.2 million beside 81,000 heartbeats a second.
Placing a chain in the command that adds it would halve that. It was not built, since placement reads the leader's roster, which is not replicated.

The leader's profile, at 3,000 servers and 19,200 chains on a loaded machine:

| Work | Share of its thread |
|---|---|
| Applying commands | 21% |
| Making news for gateways and ledger nodes | 14% |
| Taking syncs, and making news for taps and verifiers | 21% |
| Relayed heartbeats | 8% |
| The controller | 5% |
| Sockets and TLS, and the rest | 31% |

Two things were mended. Each update was copied once by mistake, which was 7% of that profile. And each page for ledger nodes is now made once and not for each of them (`SharedNews`), which the trial above put at 11 s for 66 nodes. Neither gain was timed by itself.

**The cold start is not a matter of size.** It took 12.2 s with 1,500 servers on 8 loaded cores. There the ledger nodes were running 2 to 5 s after the kill, and RocksDB's replay of its log led their profiles. At 6,000 the last was up 2.3 s after the first gateway.
The rest is mostly the bench's own. It plays 250 servers on one thread, which spent about 5 s of CPU on their start, chiefly in OpenSSL, since it makes both ends of their local handshakes. Real servers would do that side by side.
So this bench cannot show 5 s, and what a real fleet would take is not measured. Skipping RocksDB's flush at recovery was not tried: it changes what a torn log leaves behind, which the store's checks rely on.
