# N1686: a connection that leaves a stalled CPU overtakes its held frames after 50 ms

Status: fixed

Class: OTHER

**Found by.** A developer (a model), in the rehearsal with 750 servers: 100 `connection_reordered` in 500 million packets, on VMs whose host stole time.

**Cause.** There are two. How many of the 100 each made is not known, since the rehearsal kept no packet's times.

1. **The product's.** A connection's new CPU waits for its frames to get through the old one's backlog, but only for 50 ms (`kLongestWait`). The wait of 2 ms is for two CPUs that both wait ([N1480](N1480-two-cpus-trade-held-connections.md)).
2. **The lab's.** It reorders under stalls with no frame held. Its source sends batches and may change CPU. Probably a stall leaves the rest of a batch in the old CPU's backlog; that was not traced.

A tc program that spins on the veth behind an `rx` tagger stood in for stolen time. The runs were on three cores of a shared machine.

| Sender | Stall | Reordered |
|---|---|---|
| One held frame stalls as it is let go, and the next is sent from another CPU | 5 ms; 40 ms | 0 of 5 tries each |
| The same | 60 ms | 5 of 5, after a wait of 50 ms |
| Plain sends that change CPU every 6 packets, a third of them held | 5 ms; 20 ms; 80 ms | 0; 0; 1 of about 25,000 |
| The same, none held | 5 ms; 80 ms | 0; 0 |
| `bench cluster --traffic paced`, its source moved every 2 ms, none held | 20 ms, and others of 5 ms | 7 of 250,000 |
| The same, 18% held | The same | 62, of which 52 took over 50 ms |

No run had a `packet_count` once [N1685](N1685-checker-misdates-overtaken-packet.md) was mended. Those that added the spinner's `clsact` under traffic, as the last did, lost 6 to 11 packets, which read `drop`. That fits [F80](F80-first-attach-drops.md).

**Fix.** [A stalled CPU is waited out](../waiting-for-another-cpu.md). The lab's part is [N6100](N6100-labs-source-overtakes-itself.md). [N5600](N5600-wrong-verdicts-once-in-singles.md) has the runs.

**Left.** A queue that has not moved for 1 s is taken for broken, and passed. So is one after 50 ms by a local TCP sender at a `tx` point, if the tagger has no queue left to park its frame in. Neither is silent any more: the chain is distrusted, and the log says why.

**Test.** `SlowCpuGatesTest.N1686_*`.
