# A shortcut for single frames

A typical server's programs took 10 µs a packet over eight points. One point took 0.8 to 1.0 µs, against a floor of 0.145 with warm caches, which is a study's estimate and not our run.
Its packets come one at a time, so each finds the caches cold. In our profile no part stood out: two hash maps, eight small maps on a page each, and five functions far apart.

All runs were on four cores of a shared machine at a load of 30 to 190. Its speed moved by half from minute to minute, so the builds ran **at once**, and only figures of one column compare.
The command was `bench cluster --attach kernel --rate 8400 --chains 14 --servers 2 --seconds 6 --ledgers 1 --replicas 1`. No run had a wrong verdict.

| The programs' µs a packet, and % held | Run 1 | 2 | 3 | 4 | 5 | 6 |
|---|---|---|---|---|---|---|
| Before | 10.1; 9 | 18.8; 33 | 15.7; 22 | 11.2; 8 | 11.0; 11 | 10.0; 3 |
| The shortcut alone | 6.9; 3 | 13.0; 26 | 11.9; 23 | 8.0; 7 | 6.2; 3 | 8.2; 10 |
| With tallies, and all else that had been merged | | | | **6.6**; 4 | **5.2**; 2 | **5.1**; 2 |

The last row also has [cheaper spells](ending-a-spell-cheaply.md), fewer holds and one witness node a server, so the tallies' own gain is not known. Timely coverage was over 99.9%, but for 98.3% in run 4 of the first row.
Runs of 60,000 single packets a second overloaded these cores with either build, and showed nothing.

## The design

It began as the study's trial patch. A single frame with usual headers is looked up in a table that shares a page with the ring's state, and copied by one function.
It counts no loss, so it applies only while the ring is under a quarter full, every loss is told and no chain is shed. Any other frame goes the long way, and a test holds the two ways' records equal.

| Part | What we did |
|---|---|
| The table | Two places for each key, each with a version. A point that finds neither free, about one in a hundred, goes the long way. |
| The audit's counts | In the CPU's lane of the ring, whose line is being written anyway. The trial had 32 hooks, and no shortcut for further ones. Now 256 have a tally, and the others count in the hash map. A tally rests for 10 s before it is given out again. |
| Shapers | They close only the `tx` shortcuts. The trial closed all. |
| The tagger | Its second program returns at once if the gate is open and nothing is held. Its walk of trains has a function of its own, which freed stack on Linux 6.1. [Parking](parking-frames.md) has used that up again. |
| Touching the ring early | It starts the miss before the look-up. Without it: 7.5, 7.9 and 7.9 µs, against 7.5, 7.0 and 6.7, but with more held in the last two. So it may gain nothing. |
| Fields of the kernel's frame | clang loaded them byte by byte, since they were cast from an array's elements. That took 168 bytes of stack, by which we found it. |

**The test found one difference:** the long way left the last frame's checksum places in a fragment's record. The reader did not use them.

**A wrong guess.** The fleet's profile showed the walk over all interfaces. Since [each frame is asked](asking-each-frame.md), `find_egress_hook` has 4 of some 3,500 samples of the programs. That was with three servers in a namespace, not 50.

## What is left

In a profile at 6.9 µs a packet with 6% held, a witness's point took 0.58 µs, where it took 0.92. The tagger's first program took 0.89, and its holds 1.1 µs a packet, of which plugs are half.
A call within a program counts twice in the total, which overstates the holds.

So a point is at **four times the warm floor**. Seven tenths of it is the function's own instructions, and no instruction has more than an eighth of those. We take that for cold code and page tables, which no order of the loads avoids.
The clock has a tenth. The next step would be one program and one ring for all of a server's points, so that each warms the next. That helps only where a packet passes several points of one server.

## Spilling

Bulk traffic ran through all of the large ring, so every line came from memory. Writers now stay in the small one, and go on in the large one for the rest of a turn if that is full.
The study measured 176 to 192 ns for a segment's copy before, and 139 to 176 after. We did not time it. The first burst of bulk traffic still finds no large ring ([U36](bugs/U36-bulk-traffic-first-seconds-overflow.md)).

## Real clients

`speed.sh` wants ten cores, and had four at a load of 150. These are shares of the untapped rate in three rounds, in turns, and **they miss the targets** of 80% and 90%. The second build has the new plans too.

| | Before | After |
|---|---|---|
| TCP, one stream | 26, 8, 13% | 25, 12, 39% |
| Its packets that were clean | 100, 87, 39% | 93, 82, 87% |
| UDP, 64 bytes | 53, 42, 51% | 68, 62, 78% |
| Its packets that were clean | 93, 100, 87% | 100, 100, 88% |

Here the taps' readers and the verifier took their time from the clients: in one profile under TCP the readers had a whole core, and all programs 0.36. A run on ten quiet cores is still needed.
