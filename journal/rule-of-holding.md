# Mend the holds, or change their rule?

**The problem.** Testers (models) showed thirteen ways in which a kernel tagger's holds lost or reordered packets, and half of 24 randomly shaped chains were reordered. All came from letting many frames go at once, off Linux's own path. So a model studied four other rules.
The figures of the study are that model's, not our own runs: six cores of a shared machine at a load of 8 to 75, and one seed.

**The choice.** Spells stay, under three general rules. A queue belongs to one hook, and a frame that may not be held waits only behind its own connection. A frame keeps its queue's number. What a hold loses is a counted lapse.

## The candidates, simulated

Each cell has timely coverage at 0.2 ms of jitter / at 2 ms / with a tenth of the CPU stolen, and then the packets held, in percent. "Alike" is within a point of spells.

| Traffic | (a) Spells | (b) A connection's second frame ends the hold | 8 frames end it | 16 frames | (c) Only lone frames | (d) 16, but 128 if dense | (e) In place |
|---|---|---|---|---|---|---|---|
| Typical server | 100/99.5/99.4; 2.7 | 100/98.8/99.0; 2.9 | 100/99.4/99.4; 2.8 | 100/99.5/99.4; 2.6 | 99.8/93/96; 8.7 | 100/99.5/99.4; 2.6 | 100/98.6/99.0; 2.9 |
| Quiet server | 99/34/68; 32 | 95/27/56; 26 | 97/29/61; 29 | 98/31/66; 30 | 96/19/58; 25 | 98/31/66; 30 | 99/23/63; 31 |
| DNS, 400/s | 100/100/99.7; 11 | Alike | Alike | Alike | Alike; 9 | Alike | Alike |
| One call | 100/3/85; 78 | Alike | Alike | Alike | Alike | Alike | Alike |
| Paced TCP, 8,500/s | 100/100/100; 1 | 0; 1 | Alike | Alike | 0; 0 | Alike | Alike |
| Bulk TCP, 10,000/s | 100/100/100; 31 | 0; 1 | 6/0/0; 7 | 99.8/80/62; 15 | 0; 0.3 | Alike | Alike; 27 |
| Tunnel, 20,000/s | 97/95/95; 8 | 0; 0.3 | 8/19/0; 2 | 88/82/30; 4 | 0; 0 | 94/92/87; 7 | 95/94/94; 13 |
| Blocked flood | 100/0/43; 52 | 0; 3 | 0; 2 | 0; 3 | 0; 0.3 | Alike | 0; 7 |
| Clean with the timing removed | 0 | 0 | 0 | 0 | 100 on DNS | 0 | 0 |

- **(b)** did better on the real programs than simulated: 100% of paced TCP, 89% of bulk and 75% of a tunnel, at 1.6 to 2.8 times the CPU. It passed the scripts of V301, V302, V305 and V309, and failed six others. The second frame must still follow the first, so parking and fences stay.
- **(c)** breaks promise 3, since frames that pass a held one show its hold.
- **(d)** only makes bursts smaller, and ends no bug for certain.
- **(e)** lets the frame spin in the program, so it never leaves Linux's path. It deletes 4,185 lines and adds 175, and passed ten scripts, among them V302's and V303's. Commit 10f05a62 has it. But everything on that CPU waits, so it harms tenants who chose nothing:

| Measured | Queues | In place |
|---|---|---|
| Added delay at p99, ms | 1.1 to 2.5 | 3.1 to 5.2 |
| The programs' cores | 0.10 to 0.16 | 0.26 to 0.38 |
| p99 of a stranger on that CPU, ms; 0.2 to 0.7 with no holds | 0.15 to 1.3 | 1.3 to 2.0 |

A list of tested shapes, outside which nothing is held, was not built. One that refused several queues would refuse most cards and guests.

## What the study's trial lacked

It ended ten of the thirteen, and harmed none of 132 random chains. A developer (a model) then changed these:

| The trial | Now |
|---|---|
| Held a chain's good points beside a bad one | Holds none of the chain ([V306](bugs/V306-unholdable-point-is-held.md)) |
| Told a loss only for a queue's first chain, and none for parked frames | Tells all ([V303](bugs/V303-last-packets-die-in-the-hold.md)) |
| Let `handshake` jam the gate | Tries it ([V310](bugs/V310-left-out-frames-jam-the-gate.md)) |
| Gave a fence 40 laps | Looks at the backlog ([V301](bugs/V301-long-row-is-reordered.md)) |
| Assumed the default send buffer | Reads it ([V305](bugs/V305-hold-fills-the-senders-buffer.md)) |
| Took each parked frame to be as large as the last | Counts their packets ([V304](bugs/V304-short-stall-overtakes.md)) |
| Left a busy connection parked | [Catches up](catching-up.md) |

The family shrinks, but can still arise. `tests/bugs/plane/random_shapes.py` looks for its next member.

## Runs of the result

These are our own, on five cores of a shared machine at a load of about 100, with a backlog of 16,384.

| Run | 0.7.0 | Now |
|---|---|---|
| Shapes of seed 4 | 4 of 6 chains harmed | None in 20 runs, with stops, kills, reloads and filters |
| 108 fresh shapes, with those and with stalls | | None harmed |
| 192 more, with stalls alone | | None harmed, and no way of overtaking counted |
| Seed 6, with both | | One chain in 18 runs ([N8100](bugs/N8100-moving-sender-beside-a-flood.md)) |
| `bench cluster`, one server, 4,200 packets/s, two seeds: covered | 100%, 100% | 100%, 100% |
| Its cores | 0.176, 0.184 | 0.168, 0.175 |
| Its packets held | 1.1%, 1.2% | 1.5%, 1.4% |
| Its added delay at p99, ms | 0.75, 0.99 | 1.16, 1.04 |
| One TCP stream of 1 Gbit/s, four rounds: clean | 100% in all | 98.5%, and 100% in three |
| Its packets held | 1.1 to 1.4% | 1.5 to 2.0%, and once 4.5% |

The benches at full size could not keep their rate on those cores, and say nothing. Why more packets are held now was not traced.
