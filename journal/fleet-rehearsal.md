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

`fleet merge --cut-off-zone` then divided all machines' holds and bytes by two zones' packets, so it overstated them by half. The shares above are corrected.

**The full size does not fit as it is.** Eight times this is 3,600 cores at 57% busy, and 2,048 can be had. Most machines that were over 65% busy covered under 85%. Sending in trains would cut the lab's share, and makes the product's work easier too.

## Sizing the full run

**The question.** Which mix of 8-core machines carries 6,000 servers and 25 million packets/s on about 240? Eight machines each ran every variant below for 15 s, by itself, in different orders. The programs were those of 27175e74.

| A machine has | Tick; `max_delay` | Lab's cores | Timely coverage: best; median; worst |
|---|---|---|---|
| 25 servers, 104,000 packets/s in trains | 1 ms; 20 ms | 2.8 to 3.8 | 99.9%; 57%; 2% |
| 1 server, 200,000 in trains | 0.4 ms; 20 ms | 2.1 to 2.5 | 98%; 82%; 18% |
| The same | 1 ms; 20 ms | 1.4 to 2.4 | 98%; 72%; 18% |
| **The same** | 1 ms; 3 ms | 1.4 to 1.9 | 99.7%; 83%; 51% |
| 1 server, 320,000 | 1 ms; 20 ms | 2.0 to 2.5 | 90%; 1%; 0% |
| 4 servers, 200,000 | 1 ms; 20 ms | 2.8 to 3.4 | 56%; 20%; 1% |
| **42 servers, 36,000 singly** | 1 ms; 20 ms | 1.1 to 1.5 | 98%; 88%; 1% |
| The same | 1 ms; 3 ms | 1.2 to 1.3 | 88%; 10%; 0% |

Trains pay only where one server has the traffic: spread over 25 they hold 3 to 5 packets, and on one 22 to 37. So the fleet gets busy machines and quiet ones, and the lab's cost on a busy one is 8 us a packet, against the rehearsal's 32.
That makes the product's work easier too, and the quiet servers carry a tenth of a typical one's packets. The lab's code for packets was not made cheaper: its profile is flat, with no function over 2.4%.

**We guessed wrong** that a longer `max_delay` would help everywhere. Busy machines did better with 3 ms, for a cause that we did not trace, so `--big-max-delay` sets theirs apart.

The quiet machines' last links ran 57 ms late or more at p99 while 40% busy. We take it that one thread was full, since the lab's plan of threads left out the taps' programs, which run inside its sends. It now allows for them.

**Starting only part of the full plan on one machine found what the rehearsal could not.** Its 5,000 chains all went in the founding command. At 40,000 the rest are added through a gateway, and that never ended ([N1910](bugs/N1910-apply-stalls-group-0.md)).

    fleet init --count 256 --attach kernel --zones 3 --control-hosts 21 --ledgers 63 --gateways 30 --servers 50 --max-delay 20ms \
        --big-hosts 117 --big-servers 1 --big-share 440 --big-max-delay 3ms --chains 40000 --rate 25200000 --max-chain-rate 60000 \
        --tick 1ms --source-tick 1ms --spread 240 --spread-max-delay 20ms --seconds 230 --lead-in 20s --kill-verifier 50s --kill-leader 80s --down-for 15s --audit
