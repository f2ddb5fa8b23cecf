# K79: taps in the kernel lost packets on a starved machine

Status: fixed

**Found by.** The project's own documents.

**How it showed.** Once, as 354 packets, on three cores, with `bench cluster --seconds 10 --rate 42000 --chains 60 --servers 8`. That run was not kept.

**Cause.** A starved tagger was late, and dropped what it held (K75). A reviewer (a model) opened the bug again, since the old code had not repeated the loss. It does so if real-time processes take each core away
for some milliseconds at a time, as a hypervisor may:

| Run, on four cores | `9bb1a7a` lost | With K75's fix |
|---|---|---|
| `bench cluster --seconds 8 --seed 7401`, up to 30 ms at a time | 235, 21, 168, 255 | 0, 0, 0 |
| The command above, up to 10 ms | 0, 70, 0 | 0 in seven runs, and see below |
| One connection for 50 s, up to 30 ms | 326 of 1.3 million | 0 of 1.0 million |

In an eighth run the lab blamed the taps for 253 packets. Those that it listed had vanished after the last link, where no program can drop one, while its own sockets overflowed. That is not traced, and is probably a false alarm of the checker (K108).

**Fix.** K75's. K77 is the one known way in which a running tagger still loses packets.

**Test.** `GatesTest.ALateProcessLosesNothing` fails on `9bb1a7a`.

**Cost.** As for K75.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.APauseLosesNothing` stands in the place of its library tests.
