# The whole fleet, with chains that cross machines and faults at its peak

**The questions, written before any machine was borrowed.**

1. With a quarter of the chains crossing, [machines of 8 cores filled their tunnels](where-the-time-goes.md). Do machines of 4 cores, with half the load each, carry it? And do the port changes and the reload work across machines? Nineteen machines, each loaded as in the full run, answer that.
2. Do 6,000 real servers, 40,000 chains and 25 million packets/s give no wrong or lost verdict while ports change, and through the loss of the busiest verifier, a ledger leader, a zone and ten machines, and a reload of a tenth of the servers? How soon are they current again, and what do they cover meanwhile?
3. Added after the rehearsals: why did machines of 50 servers, which once covered 95%, cover under 15%? It may be the ports, or today's changes to the taps. Eight such machines, each by itself with one build and with or without ports, answer that.

## The rehearsals

Each was made once, with port changes, a killed verifier and a reload. All of them took 26 core-hours.

| Machines | Chains that cross | Hosts busy | Timely coverage | The checker's objections |
|---|---|---|---|---|
| 19 of 4 cores | A quarter, of 50 packets/s or more, with 8% of the packets | 76 to 98% | 12% | 288,603: [N7400](bugs/N7400-late-packet-is-told-without-drop.md), [N7402](bugs/N7402-starved-lab-loses-track.md) |
| The same | A quarter, of 1 to 20 packets/s, with 0.3% | 45 to 93% | 64% | 10: [N7401](bugs/N7401-lab-does-not-time-the-kernel.md) |
| The same, at half the rate | The same | 43 to 94% | 65% | None |
| 11 of 8 cores | The same | 51 to 87% | 55%; 4 to 14% with 50 servers | None |

**Smaller machines were a wrong guess.** They halve a tunnel's load, but the lab's ticks cost as much on each: it took 1.5 cores for 97,000 packets/s. In the first run it kept packets for seconds, and the product told of that. Busy includes stolen time.

The first three reloaded every tenth machine whole. That took 24 to 28 s for 25 servers under one supervisor, so the lab now reloads every tenth server.

**Ports, and not the new taps, sank the machines of 50 servers.** Each row is one machine, by itself.

| Build | Ports change | Cores stolen | Taps' cores | Timely coverage |
|---|---|---|---|---|
| ebd9b0e1 | No | 0.3; 8 | 2.3; 3.5 | 84; 0% |
| b4e51c67, with parking and the keeper | No | 0; 2.2 | 2.2; 3.0 | 91; 5% |
| ebd9b0e1 | Yes | 1.0; 1.4 | 2.5; 2.4 | 43; 28% |
| b4e51c67 | Yes | 0.1; 2.3 | 3.3; 2.9 | 39; 4% |

Stolen time blurs that, and only the two rows of b4e51c67 compare at about none. A hundred taps there hear of each port and queue for one kernel's lock, as a real server's two would not. So the full run changes ports only on machines of one server.

## The run

One run, at e3a18c4a, on 256 virtual machines of 8 cores, for 511 core-hours. It had 6,017 servers, 40,000 chains and 25 million packets/s, and 10,000 chains crossed machines. Ports changed 35,463 times, and 91 more changes failed or were not confirmed.

    fleet init --count 256 --attach kernel --zones 3 --control-hosts 21 --ledgers 63 --gateways 30 --servers 50 --max-delay 20ms \
        --big-hosts 117 --big-servers 1 --big-share 440 --big-max-delay 3ms --chains 40000 --rate 25200000 --max-chain-rate 60000 \
        --tick 1ms --source-tick 1ms --spread 10000 --spread-from 1 --spread-max-delay 20ms --seconds 200 --lead-in 20s --audit \
        --port-changes 1.7 --ports-on-lone-servers --kill-verifier 35s --kill-leader 65s --down-for 15s --reload 95s
    fleet merge --fault 156 184 --fault 196 200 summary-*.json

The ten destroyed machines gave no summary. Nor did one more, whose reloads had not ended. The other 245 offered 23.9 million packets/s.

| | Measured | Target |
|---|---|---|
| Timely coverage: outside faults; in all | **72.5; 71.0%** | 99% |
| Verdicts within 2 s: outside faults; in all | **89.3; 85.2%** | 99.9% |
| Of chains that cross machines, outside faults | 29% covered | |
| Deeds: told; excused by a tap's gap; neither | 277,226; 317; 0 | |
| Harmed blocks that were vouched for | 0 | 0 |
| Verdicts that were missing when 28.6 million were read again | 0 | 0 |
| The checker's objections | **1,192** | 0 |
| Packets with no verdict when the run ended | 115,697, of which 2,496 had no tap on a lost machine or in the cut zone | |
| Cores: programs; taps; verifiers; ledgers and gateways | 111, without those of reloaded machines; 334; 134; 36 | About 160 in all |
| Packets held | 33% | |

**Coverage follows the machine again.** These are medians, outside faults, of chains that keep to one machine.

| Stolen | One server: machines; idle; covered; within 2 s | 50 servers: the same |
|---|---|---|
| Under 2% | 4; 61%; 100%; 100% | 9; 32%; 62%; 94% |
| 2 to 5% | 22; 55%; 97%; 99.9% | 32; 27%; 46%; 90% |
| 5 to 10% | 49; 51%; 91%; 98% | 30; 22%; 22%; 76% |
| 10 to 20% | 30; 41%; 69%; 91% | 26; 17%; 15%; 65% |
| More | 7; 30%; 9%; 56% | 15; 11%; 3%; 31% |

Busy servers fare as they did [before this round's speed work](where-the-time-goes.md). Machines of 50 fare much worse: they had 95% with under 2% stolen. They now also serve the crossing chains' pulls, but we did not show that to be the cause.

### The faults

The slowest machine was always over 30 s behind, fault or none, so the fleet's own figure says nothing of a fault. The last column is of the 19 machines with one server and under 5% stolen, outside the zone that was cut.

| Second | Fault | All chains current after | Those 19: median; slowest |
|---|---|---|---|
| 35 | The busiest verifier killed, for 15 s | 53 s | 0; 4.1 s. Its own chains were behind for 3.3 s. |
| 65 | Group 1's leader killed, for 15 s | 46 s | 0; 4.0 s |
| 95 | A tenth of the servers reloaded. Half took over 26 s, and one 147 s, five in a row on a crowded machine. | 52 s | 0; 11.5 s |
| 156 to 184 | A zone cut off. The cut took 11 s to reach all machines, and its healing 12 s. | 51 s | **25; 29 s** |
| 196 | Ten machines destroyed, which took 13 s, so the run ended first | 34 s | 0; 3.8 s |

So the target of 10 s was missed for the zone even on sound machines. We cannot tell how much of that was the cut's slow arrival, in which the ledgers' links failed one by one. "Outside faults" includes most of the reloads' time.

### The objections

| Count | What | Traced to |
|---|---|---|
| 803 and 6 | Packets in no block, and blocks with no packets, of one chain | The lab's times, on a machine with 44% stolen. Four blocks hold 926 packets, of which 123 fit; the rest are the 803. No verdict was lost ([N7402](bugs/N7402-starved-lab-loses-track.md)). |
| 213 | A `drop` on a chain that crosses machines | Of the 189 that were kept, 177 are of the lab's own injected packets, whose trips it did not time ([N7404](bugs/N7404-lab-does-not-time-injected-packets.md)). The other 12 are of one second, and not traced. |
| 89 | Sequels, on two starved chains | In part the product's: they lacked `drop` among their alternatives ([N7403](bugs/N7403-late-packet-forgotten-in-a-handoff.md), since mended). Some that had it were rejected too, and are not traced. |
| 65 | A second reader could not read again | Two starved machines ended after the gateways had stopped. |
| 13 | Packets out of order, on seven machines | The tagger's holds, by a path that is not known ([N7602](bugs/N7602-reordered-in-a-short-stall.md)) |
| 3 | A `drop` on the first link, on starved machines | Two may be false accusations that a held frame's stall caused ([N7501](bugs/N7501-stall-of-held-frames-is-told-too-late.md) and [N7600](bugs/N7600-late-stall-accuses-first-link.md), since mended). The third is likelier the lab's ([N7601](bugs/N7601-lab-times-each-stay-alone.md)). |

The lab also saw 49,367 packets take over 350 ms between two of its stages.

**What made it easier than a real fleet.** 91% of the packets were on 117 servers, in trains. The chains that crossed had 0.3% of the packets. Ports changed only on those 117 servers, and their guests were silent.
**What made it harder.** Hosts were not under half busy: 2,048 cores cannot give that at this size, and the median was 61%. The cloud took a tenth of their time.

### Where the time went

| ms after a block's last packet | All verdicts: median; p90; p99 | A machine's median: half of them; 90%; the last |
|---|---|---|
| The MAC has been carried | 380; 1,004; 1,533 | 406; 666; 1,234 |
| The logs are judged | 1,065; 2,121; over 10,000 | 1,140; 1,841; 3,214 |
| A majority has saved it | 1,110; 2,359; over 10,000 | 1,168; 1,885; 3,311 |
| The tenant has read it | 1,130; 2,179; 13,894 | 1,180; 1,982; 4,686 |

| Machines, ranked by their p99 | The first 90% (202) | The last 10% (22) | Control (21) |
|---|---|---|---|
| Computing, %: user; system; softirq | 20; 24; 11 | 21; 29; 12 | 17; 20; 6 |
| Waiting for the cloud, % | 9 | 15 | 11 |
| Idle, % | 36 | 22 | 41 |
| Threads of taps and verifiers that wait for a core | 18 | 34 | |
| Disk busy, %; sent, MB/s | 1; 1.6 | 1; 1.9 | 31; 23 |

The limits are [as before](where-the-time-goes.md#the-run). The p99 includes the faults. The last machines were short of CPU, and not waiting for the ledgers, which add 45 ms at the median.
What stands in the way is unchanged: a MAC cannot be read through stalls of many milliseconds, and a quiet server's taps and verifier take about 0.06 cores to wake.
