# N2440: Since 0.5.0, a busy server's timely coverage has fallen from 99.5% to 67%.

Status: fixed
Class: CAUTIOUS

**Found by.** A model that measured what the fixes cost, in three alternating runs of each commit on a quiet machine with 32 cores.

**How it showed.** `bench cluster --attach kernel --seconds 10`, with `--rate 84000 --chains 134 --servers 20` (typical) and `--rate 300000 --servers 1` (busy). No run had a wrong verdict or lost a packet.

| | 27175e74 | 1618fe4e |
|---|---|---|
| Typical: timely coverage, % | 99.88, 100.00, 99.94 | 100.00, 99.87, 100.00 |
| Typical: covered packets/s a core | 34,210, 33,496, 32,322 | 30,588, 28,545, 29,452 |
| Typical: held, % | 4.7, 4.6, 4.8 | 4.3, 3.8, 4.1 |
| Busy: timely coverage, % | 98.6, 99.5, 99.9 | 78.3, 67.3, 64.4 |
| Busy: covered packets/s a core | 103,441, 96,467, 101,397 | 69,612, 55,240, 55,592 |
| Busy: held, % | 31.2, 32.5, 32.5 | 11.0, 10.8, 10.8 |

**Cause.** H414's fix ended every spell at 128 packets, which that server brings in 0.4 ms. With only that limit changed, coverage was 88 to 99% at 128, and 99.4 to 99.9% at 500. Why the earlier runs were lower still is not known.

**Fix.** Chains that share trains hold up to 500 packets, [if their host's queues have room](../fitting-spells-to-queues.md).

**Cost.** Their bursts are as large as in 0.5.0 for a ring that the tagger cannot see (H414). A busy server with a small ring of its own keeps the short spells, and their lower coverage.

**Test.** `TrainTest.N2440_*`, and that bench.
