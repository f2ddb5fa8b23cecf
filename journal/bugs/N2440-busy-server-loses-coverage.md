# N2440: Since 0.5.0, a busy server's timely coverage has fallen from 99.5% to 67%.

Status: open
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

**Cause.** Not isolated. The likely one is H414's fix, which ends a spell at 128 packets and not 512 (`kMostPackets`), so that its release fits a veth's ring. Spells are then too short for the path's jitter, which was also higher in these runs: 1.3 to 1.7 ms against 0.9 to 1.2.

**Why the fix stays.** H414 lost tenants' packets and accused their functions. This loses only coverage. Letting a hold go in portions should mend both, and N2320 and N2323 too.

**Test.** None yet. That bench shows it.
