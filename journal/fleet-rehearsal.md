# Rehearsing the fleet on many machines

**The questions, written before any machine was borrowed.** One machine of 32 cores holds about 60 real servers, so it cannot answer these.

1. Do the borrowed machines allow taps in the kernel, what does a server cost on them, and what `max_delay` does their network need? Six machines answer that.
2. Do 750 real servers, 5,000 chains and 3 million packets/s keep 99% timely coverage, with no wrong or lost verdict through the loss of a verifier, a ledger leader, a machine and a zone?

## Six machines

They are virtual, with Linux 7.3, and allow taps in the kernel. One run, with the programs of 2efbac66: four machines of 8 cores had 12 servers and about 50,000 packets/s each, sent singly.

| | |
|---|---|
| Cores | Product 9.4, which is 0.20 a server. Lab 19.0, which is 95 us a packet. The machines were 67 to 88% busy. |
| Wrong or missing verdicts | None |
| Timely coverage, by machine | 99.5% (67% busy), 59% (79%), 41% (88%), and 10% where the host stole 12% of the time |
| Memory | 350 MB a server, with the lab |

So the lab sets the size, a machine must stay under two thirds busy, and the timing channel must bear a host's stolen time.

## The first rehearsal

The programs of 2d68fbe7 or soon after, on 56 machines of 8 cores: 50 with 15 servers each, and 6 for 12 ledger nodes and 6 gateways.

    fleet init --attach kernel --zones 3 --control-hosts 6 --ledgers 12 --gateways 6 --servers 15 --chains 5000 --rate 3125000 --max-chain-rate 60000 \
        --spread 100 --spread-max-delay 15ms --seconds 170 --lead-in 10s --kill-verifier 50s --kill-leader 75s --down-for 15s --audit

A zone was cut off from second 104 to 124, and a machine lost power at 149.

| For the chains that lost no tap | |
|---|---|
| Timely coverage; verdicts within 2 s, outside faults | 91.4%; 98.3% |
| Coverage by machine | 87 to 99.9% where the host stole under 2% of the time, and 66 to 95% where it stole over 12% |
| Deeds | 24,636, all told but 15 that a gap excused. No false finding. All 3.5 million verdicts read the same again. |
| The checker's objections, with the zone's chains | 11 clean blocks had one packet more than the lab could fit, and 100 packets were out of order |
| Longest behind | 3.1 s, but 58 s on one machine whose lab fell behind and lost 248,000 packets |
| The zone's own chains | Behind for 32 to 39 s, of which the cut was 20. They had been moved to 8 spares, which could not reach their taps either. |
| Cores | Product 112, or 0.15 a server. Lab 100. Group 0's leader 0.07, and the busiest ledger node 0.68. |

The control plane was never the limit. Stolen time was, through the timing channel, which held 31% of packets.

## The second rehearsal

**The question, written first.** Since then one chain of a server carries the MACs, checkpoints are smaller, and a zone's chains go home at once. Do those hold under real stolen time and a real cut, and how many cores will the full size need?

The same command, machines of the same size, and the same faults at seconds 107, 127 and 152.

| For the chains that lost no tap | First | Second |
|---|---|---|
| Timely coverage outside faults; the target is 99% | 91.4% | 92.4% |
| Verdicts within 2 s outside faults; 99.9% | 98.3% | 99.4% |
| Longest behind, and without the machine whose lab lost the most | 58 s; 3.1 s | 17 s; 4.5 s |
| The zone's own chains, behind for a cut of 20 s | 32 to 39 s | 23 to 28 s, and 31 to 44 on the three busiest machines |
| Packets held | 31% | 29% |
| Cores: product; lab | 112; 100 | 105; 100 |
| False findings; verdicts that read differently again | 0; 0 | 0; 0 |
| The checker's other objections, in all chains | 100 reordered, 11 counts | 107 reordered, 66 counts, 76 packets in no block |

The counts were [the checker's fault](bugs/N1685-checker-misdates-overtaken-packet.md). The reordering is partly ours (N1686), and the 76 packets are not traced (N1601).

**We guessed wrong** that one carrier would end most holding here. Going home at once did work.

`fleet merge --cut-off-zone` divides all machines' holds and bytes by two zones' packets, so it overstates them by half. The shares above are corrected.

**The full size does not fit as it is.** Eight times this is 3,600 cores at 57% busy, and 2,048 can be had. Most machines that were over 65% busy covered under 85%. Sending in trains would cut the lab's share, and makes the product's work easier too.
