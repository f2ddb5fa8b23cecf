# Keeping a small fault small

## The problem

On 1,000 machines the cluster collapsed under faults that it rode out on ten. Eight loops had been found in which the answer
to slowness was more work. Each has a test that fails on 0.2.0. Figures marked "simulated" are from those tests, and repeat
exactly. The others are single runs of `lab/storms.py` on a shared 32-core machine at a load average of 70 to 120.

| Loop | Test | 0.2.0, simulated | Now |
|---|---|---|---|
| A dead witness gets verifiers blamed | `Spread.ALostServer...` | 25 chains move for a server that had 7 | 7 |
| Failover scatters | `Spread.EveryFailover...` | 15 heirs in three failovers | 1 |
| Lateness multiplies reports | `BusyLedger.ChainsThatAreBehind...` | 958 reports, for the usual 200 | at most 210 |
| Slowness starts handshakes | `BusyLedger.AStallTooShort...` | 70, from 30 verifiers | 0 |
| A slow replica dumps its callers | `Crowd.StaysWith...` | 7 of 289 exits stay | over 90% |
| Dead taps get no back-off | `TapLink.BacksOff...` | 83 calls in 20 s | at most 20 |
| A long round trip stops a link | `TapLink.KeepsUp...` | no verdict at 150 ms | under 2 s behind |
| A ledger admits by bytes alone | `BusyLedger.ATenantThatFloods...` | a neighbour's write takes 4.9 s, and the flood never drains | under 0.3 s |

On real processes, with 60 servers, 400 chains in the reference placement and 2 packets/s each
(`lab/storms.py PROGRAM stall ledger verifier server`):

| Fault | 0.2.0 | Now |
|---|---|---|
| A server is killed: chains moved; of those, off healthy verifiers | 27; 20, off 15 | 7; 0 |
| Connection attempts a second while it stays down | 195 | 15 |
| A verifier is killed: heirs; readers last behind after | 7; 4.7 s | 1; 1.0 s |
| Each ledger node is paused for 0.3 s: new connections | 0 to 22 | 0 |
| Each is paused for 4 s: the oldest that a reader got | 2.1 to 2.7 s | 2.1 to 2.6 s |

The last row did not change, and at this size it already met its 3 s. The 4.4 to 5.1 s came from 480 servers, where I take
the handshakes to have been the cause. That size was not run again.

## Who is to blame for a silent tap

A verifier cannot tell a dead tap from its own broken link. The old guard asked only whether the exit was alive, which is
enough when all of a chain's taps share a server, as they did in every test. Replicas now relay every tap's heartbeat, about
a third more beats, and a complaint counts only once all the chain's taps have been heard during it.

- A tap that returns is heard before its verifiers, which have backed off, reach it. So its absence restarts the trial.
- A tap may call the controller and answer nobody. If most of its verifiers complain, three at least, none is blamed.
- The price is time: taps call every 4 s, so a verifier that really is cut off keeps its chains for up to 7 s, not 5.

## One standby

| Heir | Why not |
|---|---|
| The least loaded | It scatters, shows keys to a new server each time, and a stolen verifier can claim to be idle. |
| A server that has one of the chain's taps, and so its key | It adds no key holder. But a pair's chains have different witnesses, and must stay together. |
| A standby named in the replicated state | It needs a command, a migration and repair of its own, and gains only that it could be shown. |
| **The next verifier on a circle, by a hash of names** | Chosen. It needs no state, survives a new controller, and load can only make it decline. |

Hashing matters because neighbouring names tend to share a machine. The standby is not warmed, since that would give it keys
which it may never need. Evening out stops while any verifier is down, or it would scatter what the standby had just been given.

Three tests put all their chains on one to three pairs and expected them to be spread. Two now give each chain its own pair,
with the same limits: `CrowdOfSilentVerifiersGetsTimeToComeBack` and `PoolEvensOutAndThenRestsThoughLoadsWobble`. The third passes as it is.

## Calling an overdue verifier

Silence says little, so its limit must be long. A call says more. A refused connection proves that the process is gone, which
cuts a killed verifier's hand-over from 1.1 to 1.5 s to under 1 s (simulated). An answer proves that only its replica is in trouble,
which lets verifiers wait longer for a slow one. A lost machine still takes 1.4 s.

## Staying with a slow replica

I first gave every tap 1 to 2 s more before it left. Four tests of changes around a lost replica then failed, rightly: the
wait is also how long a tap misses a new key. Taps already paused before moving, to spread their handshakes, so they now spend that
pause with the call still open. The larger cause was elsewhere: a follower that woke from a stall of 1.2 s found itself out of
touch with the leader, and sent everyone away. It now counts its own beats and reads no clock.

Shorter first pauses exposed another trap. After eight failures an agent also tried its seed addresses, which may be long dead,
and eight quick failures fit inside one election. That limit is now a time.

A group's client asked every replica who led after 150 ms, though no follower stands for election before 350 ms. It now waits
400 ms, and keeps to one informant. A real loss of a leader costs at most two handshakes a client, where it cost four.

## Overload

**The ledger.** Whatever is proposed stands in one line, so fairness must come before the log. One command
mixed tenants. Verifiers now send a heavy tenant's writes apart. The leader admits those through a window
that follows commit delay, tenant by tenant. At first it believed a name that the verifier gave; it now goes by the chain of the largest
write. A stolen verifier can still leave the flag off, or spend the turns of a tenant whose chain it has.

**The verifier.** A fair queue of work was not enough, and I had thought it would be. When an exit is paused at 500,000
packets/s, over a million packets go missing at once, and one call of `work()` took seconds. The verifier missed its heartbeats,
was taken for dead, and the chain then did the same to each heir. These are runs of
`lab/storms.py PROGRAM --servers 4 --chains 8 flood`, at load averages of 20 to 80:

| Design | Chains moved | The neighbour's reader, at its oldest | The flooded chain, 12 to 17 s after the pause |
|---|---|---|---|
| 0.2.0 | 9 | 4.6 s | had not recovered |
| Slices: a hop stops after 64 runs, and a job after 20 ms | 0 and 10 | 3.2 and 3.1 s | recovered; 18 s behind |
| **Slices, and a side thread for heavy chains** (three runs) | 0 | 1.9 s, as with no fault | current twice; 4.9 s behind once |

Slices alone fail because some steps cannot be cut: a table of a million copies grows and is freed at once, and all the packets
that a stall held up fall due together. A heartbeat on its own thread would have stopped the moves, but left the neighbours
waiting. The deciding does no I/O, so it is the part that moves. A chain is heavy after a burst of a million packets, counted at
all points, or a step that ran out of time. Its input then waits in a list while the side thread has it. I did not go by time
alone, since on a busy machine any light chain is sometimes held up for 20 ms, and would then queue behind the flood.
Heavy chains of different tenants still wait for each other's longest steps.

**A backlog that never shrinks.** Ten seconds at 5 million packets/s on four cores left a chain 50 s behind 40 s later, and still
losing ground. It now skips to the present, by the same path as when its logs overrun, and was current at the check 20 s after the
flood in two runs of two. The hard part is when to give up, since that throws evidence away:

- Not at a fixed lag. After a long outage of the ledger every chain is far behind, and will catch up.
- Not whenever a chain that is far behind gains nothing. That was my first rule, and a test of stall after stall lost 61% of its
  drops by it: waits for late packets had kept the chain over 10 s behind with nothing to do.
- So time counts only while the chain is heavy, or has stopped reading for lack of time or memory.

**Unreadable saved state** takes the same skip. With no mark, nobody knows which names are used. Blocks that close from now on cannot
have been told, and there are fewer strays than verdicts. That leaves the gap's own record, which takes a number that no tagger gives.
A thief can still save a well-formed mark that is false, or one that claims a later format.

**What a replay may date.** A live run showed a stray dated 0.2 s before a time that readers had been told was complete. The first
owner may put an extra packet in an open block, and go on vouching up to that block's last packet. A replay has other doubts, and
makes it a stray. Only some kinds of replayed stray were stretched to the present, and 22 of 177 simulated histories with crashes
had such a date. A new owner cannot know what the last one said, so every stray from before its claim now lasts until the claim.
Holding completeness back at each placed packet would instead have made a tampered chain read as behind.

**A long round trip** leaves a tap's clock uncertain by more than the 100 ms that the proofs allow. After 24 tries the link reads
anyway, and the chain treats every log as blind. At 150 ms and 500 packets/s, 44% of blocks stayed clean; the rest had a packet
that the firewall dropped. Carrying each clock's real error through the proofs would win those back, and is not built.
