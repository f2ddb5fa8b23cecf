# K79: taps in the kernel once lost 354 packets on a starved machine; the likely cause is mended, but it was never traced

Status: open

**Found by.** The project's own documents.

**How it showed.** Once, on three cores, with `bench cluster --seconds 10 --rate 42000 --chains 60 --servers 8`.

**Cause.** Not traced, as the run was not kept. Only a tagger can lose a packet in the kernel, and one that is starved was late, which is K75. That is an
inference.

**Fix.** K75's.

**Test.** K75's. The command lost no packet in a tap afterwards, with the lab 3.7 s late. One run of `9bb1a7a` lost none either.

**Cost.** As for K75.

**Review.** A reviewer (a model) opened this again. The old code does not repeat the loss either, and K77, which is open, would explain it as well as
K75. No test can show it yet; K77's shows the one known way in which a running tagger still loses packets.
