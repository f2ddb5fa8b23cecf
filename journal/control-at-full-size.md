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
