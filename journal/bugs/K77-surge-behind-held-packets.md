# K77: a surge that comes during a spell, faster than the kernel tagger can write it back, waits past `max_delay` and is in the end dropped

Status: open

**Found by.** The project's own documents.

**How it showed.** 16 TCP streams at full speed, or one flood. Packets behind held ones were dropped after 20 ms, or at 16,384.

**Cause.** Once one packet is held, all later ones of its connection must follow it through the process. If they come faster than it writes, the line grows
without end. The tagger cannot slow a sender on another host, cannot let a later packet pass, and has finite memory.

**Fix.** Mended: no packet is dropped for time, the room is 24,576, and a spell begins only if the chain's rate is under 2/3 of the process's measured pace. My
first version assumed a fixed 4 µs a frame. This machine needed about 8, so a steady 155,000 packets/s lost 98,000 in 12 s, against 22,000 before. With the
measured pace, 132,000 a second lost none. Left: a surge that begins inside a spell cannot be foreseen. Holding frames in a qdisc would end it, and
[holding-without-harm.md](../holding-without-harm.md) says why that failed here. Keeping order by connection rather than by chain would let many streams go free
one by one, but not one flood. Nothing can without such a queue: a packet behind a held one must wait, pass it or be dropped, and a program can make it wait only in the process.

A datagram socket on the tagger's host is now put to sleep ([N351](N351-local-surge-loses-packets.md)). That leaves cards, virtual machines, TCP, raw sockets, chains past a tagger's 512 brakes, `tx` and VXLAN points, and many sockets at once.
A program that waits for a card only moves the loss into its ring, which all tenants share. For those the bound is plain: if a surge is faster than the process by *r* packets a second for *t* seconds, *rt* packets must be kept.

When the room is full, three things can be done. To drop the newcomers loses *r* a second for as long as the surge lasts, and keeps the rest 0.1 s late. To let them pass and send the held ones later loses nothing, but
delivers those up to 0.2 s out of order, while the process is too busy for other chains' spells. To drop the held ones loses 24,576 once, and the chain then flows at its own speed. That is the only one whose harm has a bound and keeps the order, so it stays.

One way is not ruled out:
to keep the bytes in a map, and have each arriving frame send two old ones on. It would lose their offloads and put one frame's bytes into another, as in [F114](F114-payload-crosses-tenants.md), and was not built.

**Test.** `GatesTest.ABacklogLosesNothing` fails on `9bb1a7a`; `PaceTest` checks the measure. `FloodedGatesTest.Open_K77_AFloodBehindHeldPacketsLosesNone` shows
what is left.

**Cost.** A chain of single packets that is too fast reads `timing_noise`: here 97% was clean at 50,000 packets/s and 9% at 132,000, where it was 60% at 147,000
with 1.2% of the packets lost.
