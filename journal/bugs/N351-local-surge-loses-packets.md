# N351: a container's surge that begins in a spell outruns the kernel tagger, which drops all that it holds

Status: fixed

**Found by.** A developer (a model), while showing [K77](K77-surge-behind-held-packets.md) on the real programs. It is the part of that bug in which the sender is on the tagger's host.

**How it showed.** Six surges of 90,000 small datagrams, each begun in a spell, lost 24,553.

**Cause.** As K77. We had assumed that a tagger cannot slow a sender, but a socket's frame reaches the program on its sender's CPU.

**Fix.** A first one was built (`91efb3f`) and undone. Once 4,096 of a chain's packets waited, the program kept that CPU for up to 0.2 ms after each held frame, until the line was gone. The surges
then lost nothing, but other tenants paid for it ([N352](N352-brake-delays-another-tenant.md)), and so did a steered chain ([N353](N353-brake-drops-a-steered-chain.md)).

Its first forms braked short lines and TCP too, and 16 streams once fell to 346 Mbit/s. The next still counted TCP's lines as surges, and one stream read `tap_overflow` in three runs of four, against
none of three before. The machine was shared and noisy, so neither cause is proven. The last spared TCP. One run of that gave 1,616 and 996 Mbit/s for 1 and 16 streams;
three without it gave 1,821 to 2,415 and 1,343 to 2,454.

The brake that stays puts the sender to sleep and leaves its CPU free. Linux charges a frame to its socket until the frame is freed, also across a veth. The process holds a copy, for
which nobody is charged, and the frame itself was freed after its sweep. Once a chain's line passes 4,096, and until it is empty, that spent frame waits in an HTB class of the chain's own,
on a device that drops it. The class lets 40,000 go a second, which is slower than the slowest process. So the socket fills, and the line shortens. No real packet passes that queue.

On the real programs the surges lost 73,691 of 540,237 before, and none after. N353's script lost none. In N352's, 0 to 4 of the other tenant's 10,000 packets took over 9 ms in six runs, against
none in three without the brake and about 45 in 7,500 with the first. The machine was overloaded, and one of those runs had a packet of 316 ms that was not traced. Two of them had longer surges, with
75,000 and 208,000 frames braked, and no packet over 8 ms.

It acts only at a plain `rx` point, since elsewhere one socket may send for several tenants. TCP has its window and is spared, though it was never shown that braking harms it. 16 streams once fell to 281 Mbit/s with the
brake, but they fall to about 240 in some runs with none, also on the build before this one. What no socket can hold back is K77.

That brake also took in sockets that Linux shares ([N560](N560-brake-drops-others-icmp.md)), and was too weak for whole trains ([N562](N562-brake-too-weak-for-trains.md)).

A first test took `EAGAIN` for a sign of the brake. It also came with no brake, probably since a frame in a CPU's backlog is charged too.

**Test.** `tests/bugs/kernel/surge_in_a_spell_loses_packets.py`, `SurgingGatesTest` and `SharedSenderGatesTest`.

**Cost.** While its chain has a long line, a datagram socket sends at most 40,000 packets/s, and one that may not sleep gets `EAGAIN`. A tagger has one more device, and eight HTB classes for each chain with a plain `rx` point.
Without HTB it warns and has no brake. The program uses `bpf_sk_fullsock`, of Linux 5.1, and has been loaded only on 7.3.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.AFloodBehindHeldPacketsEndsTheSpellAndLosesNone` stands in the place of its library tests.
