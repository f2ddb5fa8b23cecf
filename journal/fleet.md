# Runs on many machines

## The problem

One machine hides what a fleet adds: a real network between the hops, disks that really forget, and a control plane
with thousands of clients. `chainwitness-lab fleet` ([lab/README.md](../lab/README.md#many-machines)) runs the checked
experiment on many. This entry lists every run, and every one that could not be made.

The machines were cloud VMs (AMD EPYC) joined by user-space tunnels with a round trip of 3 ms or more; speeds vary up to
twofold, and the tunnels use the VMs' own cores. All packets were real. Each figure is from one run.

**Both runs have been made at full size, once each. Full rate missed its coverage by 0.3 points, and full width missed all three of its
targets.** They cost 451 and 364 core-hours, of which 279 and 111 went on waiting for the machines to start, so neither could be repeated. Before
that the provider had given at most 99 large or 206 small machines; the runs of that time cost 722 core-hours and are further down.

![Offered and covered packets a second against machines](figures/scaling.svg)

The plot (`tools/plot_scaling.py`) leaves out R2, which would hide R1, the fault runs and the early overloads. Loads and commits differ; F, J, R1 and R3
have about the same mean load on each server.

## Full rate: 256 machines

R3, commit 4c52bed, `--seed 130`. docs/performance.md (`docs/performance.md` at 207f277) has the command and the main figures: 25,115,211
packets/s, **98.69% covered in time against a target of 99%**, and 0 wrong. The killed nodes stayed down for 20 s.

| More figures | All chains (the 200 spread ones) |
|---|---|
| Chains of 50 packets/s or more that reached 95% | 16,703 of 20,045 (188 of 200) |
| Not covered: `too_few_carriers`, `timing_noise` | 1.03%, 0.28% |
| Verdicts a second; their delay at the median, p99 and most | 222,652; 0.45, 1.80, 4.29 s (0.59, 1.54, 1.98) |
| Longest spell behind | 2.3 s (0.15) |
| Path jitter | 0.53 ms (1.8) |
| Cores: witnesses, taggers, exits, ledgers, verifiers, gateways; the lab | 259, 65, 47, 15, 15, 2; 398 |
| Busiest ledger node; busiest replica of group 0 | 0.46; 0.34 cores |

| Servers, by the CPU that `vmstat` showed as stolen | Count | Covered |
|---|---|---|
| Under 0.5% | 163 | 99.61% |
| 0.5 to 1% | 25 | 99.48% |
| 1 to 3% | 30 | 99.01% |
| 3% or more | 26 | **90.98%** |

- **The miss is on a tenth of the machines.** Servers were 37% busy on average. The five worst covered 76 to 84%, with 9 to 13% of their
  CPU stolen. A provider's own servers might not suffer so, but that is a guess; the figure is 98.69%.
- **The kills hardly show.** The verifier's chains moved after 1.2 s. The kills made about 80 and 290 more verdicts late, beside 46 in a usual second.
- **The cap on chains was too cautious.** The 25 servers that had a chain of 175,000 packets/s and little else covered 99.997%, and were no busier
  than the others. I had taken the cap from the runs below, whose servers carry hundreds of slower chains too. Chains of 500,000 remain untried on these machines.

To choose the cap, six servers and one control machine ran for 20 s at each load, with the cap equal to the load. None gave a wrong verdict.

| Packets/s a server; the lab's threads | 5b655ba | 4c52bed | Covered packets/s a core, 4c52bed |
|---|---|---|---|
| 125,000; 3 | 99.2% | 98.8% | 67,000 |
| 175,000; 4 | 95.6% | 99.5% | 84,000 |
| 250,000; 4 | 90.4% | 96.9% | 101,000 |
| 400,000; 5 | | 75.6% | 105,000 |

The two columns had different machines, and stolen CPU moves these figures as much as the commit may.

## Full width: 1,000 machines

W3, commit 0be9e2f, `--seed 120`, with `fleet run --patience 12s`. docs/performance.md (`docs/performance.md` at 207f277) has the command and
the main figures. All 36,258 nodes joined, and every reader was current before the traffic began. Then **it fell behind and never caught up while the traffic ran**. No verdict was wrong.

| Measured time | What happened |
|---|---|
| From the lead-in to 33 s | 13,000 to 26,000 chains were behind in each second, and about 40% of verdicts were late. The controller took chains from 486 live verifiers. |
| 33 to 58 s | The request to destroy ten machines ran: eight small, one large, and one with two ledgers, a gateway and a replica of group 0. It does not say when each went. |
| 44 and 59 s | Two waves of failovers. In all, at least 2,879 verifiers lost chains, of which 57 had died; the log that I kept is cut short. Group 0 changed its leader at least four times. |
| 60 to 90 s | 25,000 to 40,000 chains were behind. Ledger nodes refused 20,000 claims as out of date in the whole run. |
| After the traffic | Most chains were current within 12 s. 99,910 packets still had no verdict when the readers stopped, so they are unchecked. |

- **The lateness was central.** Before the loss, a host's slowest verdict in a typical second was 2.8 to 3.1 s, whether it was under 45% busy or over 65%. The median
  small machine was 46% busy.
- **Group 0's replicas used 0.90 to 1.00 cores**, on the one thread that also ran about three groups of verdicts. Other ledger nodes took 0.4 to 0.8.
  W2 had the same layout on 99 machines, with 0.65 cores and 97% of verdicts in time. I suspect that tunnels to 1,000 peers make each message dearer and slower, but did not measure them.
- **Failover fed the overload.** Each chain that moves costs its heir five handshakes with taps, often more with another group's ledgers, and a claim. Ledger nodes without group 0 reached
  3,900 open files, against 1,400 in W2.
- Six of the 13 gateways that lasted had no readers, and one had about 1,450. Readers seem to have left them during start-up, and nothing sends a reader back.

[placement.md](placement.md#not-declaring-everyone-dead) has the two changes that followed, and verifiers have since come to pull and append less. **None
of that has run at this size.** A next run should also give a dead verifier's chains to few heirs in the same group, which is not built. Starting 1,000 machines took 12 minutes, copying 60 MB to each 2, and
fetching their summaries 80 s.

## Towards full rate: 99 machines

Each server had a machine of 8 cores and 100,000 packets/s. Two things are easier than the reference conditions: the
busiest chains are cut from 500,000 to 100,000 packets/s, and the 200 spread chains have a `max_delay` of 15 ms. All others
have the default. The killed nodes stayed down for 20 s.

    fleet init --max-chain-rate 100000 --spread 200 --spread-max-delay 15ms --seconds 300 --lead-in 10s \
        --station-threads 3 --kill-verifier 100s --kill-leader 200s \
        --control-hosts 10 --ledgers 20 --gateways 10 --rate 8900000 --seed 109                   # R1
        --control-hosts 14 --ledgers 28 --gateways 14 --rate 8500000 --chains 40000 --seed 110    # R2

Figures for the spread chains are in brackets.

| | R1, 9cfe23e | R2, 9464a64 | Target |
|---|---|---|---|
| Chains | 14,240, the reference mix's mean rate | 40,000, a third of it | 40,000 |
| Offered, packets/s | **8,886,511** (24,891) | **8,500,478** (10,001) | 25 million: missed |
| Wrong verdicts, and packets without one | 0, 0 in 24.7 million blocks | 0, 0 in 27.8 million | 0 |
| Tamperings and link losses, all reported exactly | 60,339 | 58,060 | |
| Timely coverage | 99.17% (99.60%) | **95.33%** (94.85%) | 99% |
| By connections; as a mean over chains | 99.04%; 68% | 93.9%; 51% | |
| Chains of 50 packets/s or more that reached 95% | 6,588 of 7,137 (195 of 200) | 7,266 of 13,746 (68 of 79) | |
| Verdicts within 2 s | 99.973% (99.999%) | 99.939% (99.986%) | 99.9% |
| Verdict delay: median, p99, slowest | 0.36, 1.80, 3.36 s (0.35, 1.11, 2.03) | 0.43, 1.84, 4.69 s (0.48, 1.80, 2.51) | |
| Slowest from 3 s before to 6 s after the verifier's kill | 3.17 s | 3.49 s | |
| The same for the ledger leader's | 2.92 s | 2.98 s | |
| The slowest of a median second | 2.73 s | 2.88 s | |
| Longest spell behind | 1.5 s (0.1) | 2.8 s (0.6) | |
| Bytes a packet between machines | 1.70 | **3.22** | at most 3 |
| ChainWitness's cores; covered packets/s a core | 149; 58,952 | 153; 52,985 | 250,000: missed |
| The lab's cores | 135 | 133 | |
| Path jitter | 0.5 ms (1.5) | 0.5 ms (1.6) | |

- **R2's misses follow from its thin chains.** 4.2% of its packets read `too_few_carriers`, against 0.7% in R1, and bytes
  grow with chains and not with packets. The real fleet has R1's mean rate.
- **The kills hardly show.** The verifier's made about 500 more verdicts late in R1, and the leader's about 75.
- **The bottleneck is jitter from busy machines.** At 100,000 packets/s a machine is 40 to 47% busy, half of it the lab's.
  At 200,000 it is 57% busy, jitter is 2.2 ms and coverage 77%. Witnesses take 65% of the product's CPU.
- From these I extrapolated 420 cores on 250 servers for 25 million packets/s. R3 took 402.

## Towards full width

Neither of these had both the machines and the servers. W1 had 5 machines of 4 cores, 45 of 8 and 156 of 1. W2 had 4 of 4 cores and
95 of 8. Chains were not capped: the busiest had 127,000 packets/s.

    fleet init --rate 1000000 --chains 40000 --spread 200 --spread-max-delay 15ms --lead-in 10s \
        --control-hosts 12 --ledgers 24 --groups 16 --gateways 12 --servers 6 --big-hosts 38 --big-share 20 --seconds 90 --seed 108  # W1
        --control-hosts 14 --ledgers 28 --groups 20 --gateways 14 --servers 71 --seconds 60 --seed 111                              # W2

| | W1, eeea1b3 | W2, 9464a64 | Target |
|---|---|---|---|
| Machines | **206** | **99** | 1,000: missed |
| Servers, and nodes | **1,164**; 7,020 | 6,035; 36,252 | 6,000 |
| Offered by the machines that lasted, packets/s | 997,941 (10,687) | **919,666** (10,156); the lab shed about 7% | 1 million |
| Destroyed | 2 server machines, and 1 with two ledgers, a gateway and a replica of group 0 | 1 machine, with 71 servers | 1% |
| Longest spell behind of a chain that kept its taps | 3.1 s (2.4) | 6.8 s (1.2) | 10 s |
| Busiest replica of group 0, whole process | 0.52 cores | 0.65 cores | under 1 |
| Most open files on a node | 2,044 | 7,454 | 10,000 connections |
| Wrong verdicts | 0 in 2.9 million blocks | 0 in 2.0 million | 0 |
| Timely coverage | 81.1% (77.0%) | 65.1% (46.9%) | |
| Verdicts within 2 s, and the slowest | 99.4%, 4.9 s (99.3%, 4.4 s) | 96.8%, 7.3 s (96.9%, 3.2 s) | |
| Spread chains that lost a tap, and stayed behind | 4 | 8 | |
| Bytes a packet between machines | 25 | 41 | |
| ChainWitness's cores | 151 | 335 | |

- In W1 the three machines were cut off in one step, which took 2.5 s to reach everyone, and then destroyed. Within 5 s of its start the number of
  chains behind was back to its usual 150. The controller replaced the lost replicas 30 s later. It also took chains from about 90
  verifiers, though only 12 had died; four live ones lost all theirs, and the rest only the dead ones' chains, which
  [moved twice](placement.md#a-verifier-that-reaches-group-0-but-not-its-taps).
- **W2 was overloaded throughout**, with about 2,500 chains briefly behind in any second, so the loss cannot be told from
  the noise. Its 6.8 s is only a bound.
- Coverage is low in both because a mean of 25 packets/s a chain leaves few carriers, and because the machines were
  up to 85% busy. A slow server is dear: about 0.055 cores at 150 packets/s.
- [placement.md](placement.md#36000-nodes-over-real-tls) has the controller's own death among 36,000 agents: 0.42 cores and 9,255 files.

## The runs on the way

Commits are those on the main line; "+" marks work of mine on top that had not yet landed. Control machines had 4 or 8
cores, and servers 8, but for the 1-core ones of K and L. Spread chains had 15 ms.

| | Commit | Machines, servers, chains | Offered | Covered (spread) | Within 2 s | Wrong | Other flags |
|---|---|---|---|---|---|---|---|
| F | d90b208+ | 18, 13, 2,080 | 1.30 million | 99.2% (99.9%) | 99.97% | 0 | 25 s, 30 spread, cap 100,000, 3 threads, seed 101 |
| G | d90b208+ | 18, 13, 5,200 | 3.20 million | 71.9% (1.7%) | 97.4% | **1** | 40 s, cap 250,000, 3 threads, kills, seed 102 |
| H | 6a96637+ | 25, 20, 6,400 | 3.99 million | 76.8% (90.1%) | 99.85% | 0 | 40 s, cap 200,000, 4 threads, kills, seed 103 |
| I | 6a96637+ | 25, 20, 40,000 | 2.50 million | 72.9% (68.1%) | 99.07% | 0 | 40 s, cap 125,000, 3 threads, seed 104 |
| X | 6a96637+ | 50, 6,006, 40,000 | collapsed | 6.9% | 27% | **12** | 30 s, 143 servers a machine, seed 105; only 13 machines reported; 12,212 files on a replica |
| J | e7e3307+ | 50, 43, 6,880 | 4.31 million | 99.4% (99.7%) | 99.98% | 0 | 120 s, cap 100,000, 3 threads, kills, seed 106 |
| K | 17e539b+ | 206, 1,164, 40,000 | 0.99 million | 56.4% (1.5%) | 96.8% | **15** | 25 s, W1 without `--big-hosts`, seed 107 |
| L | eeea1b3 | 203, 1,146, 40,000 | 0.98 million | 55.8% (0.6%) | 95.9% | **13** | 50 s, otherwise K |

### The verdicts that the checker called wrong

All came where the lab itself ran far behind: 55 ms at p99 in G, and 0.5 to 1.8 s in X, K and L.

- **G, one `policy_count`.** The lab stopped following a packet once it had altered it, and so missed its loss in the
  lab's own socket. Fixed in the lab.
- **X, one `packet_count`**, "0 to 0 packets fit", and another in a rehearsal on one machine. I first blamed the clocks. The
  checker took a packet that also fitted the block before as judged, and had forgotten it when its own block came
  seconds later. It now keeps it. A test gives the same violation without the fix.
- **X and K, 26 `policy_count`**, 25 of them on spread chains, such as 957 of 957 packets "dropped by policy". A firewall that
  holds a packet for 1.2 s has dropped it, and the checker knew of such holds only on its own machine. It now doubts a
  spread packet whose whole trip took over 1.1 s. **That widens an excuse.** L repeated K with it and had none. The one on
  an ordinary chain in X is **unexplained**.
- **L, 13 `false_tampered`** on one machine, whose lab ran up to 4 s late: strays with a `drop` at `firewall>ids`. Stopping
  only the lab's process for 1.5 s, and a millisecond later for 3 s, gives the same on one machine. The firewall holds a packet past
  its limit, returns it, and a link then holds it past its own. That is a drop by the rules, but it is told as a stray, and
  the checker looks for no packet there. It was a gap in the checker, which [now finds the packet](fault-checks.md) behind each such stray.

## Earlier: 20 machines, 1.5 million packets a second

One run, of about the `baseline` commit (the exact commit was not recorded). Five machines of 2 cores held the ledgers and
gateways, and fifteen of 4 cores held a server each.

    fleet init --count 20 --control-hosts 5 --ledgers 5 --gateways 2 --rate 1500000 \
        --max-chain-rate 80000 --spread 30 --seconds 40

`--max-chain-rate` cuts the reference mix's busiest chains from 500,000 packets/s, which the lab could not then send.

| Figure | All chains | The 30 spread chains | Target |
|---|---|---|---|
| Offered, packets/s | 1,504,321 | 4,216 | |
| Wrong verdicts, and packets without one | 0, 0 | 0, 0 | 0 |
| Timely coverage | **53.6%** | **0.6%** | 99%: missed |
| Chains of 50 packets/s or more that reached 95% | 98 of 1,210 | 0 of 30 | |
| Verdicts within 2 s | **97.7%** | **99.4%** | 99.9%: missed |
| Verdict delay: median, p99, slowest | 1.65, 2.06, 2.83 s | 1.66, 1.95, 2.26 s | |
| Added delay: median, p99 | 0.28, 3.5 ms | 0.22, 3.2 ms | |
| Path jitter | 1.9 ms | 2.4 ms | 0.2 ms was asked of the lab |
| Bytes a packet between machines | 2.2 | | at most 3 |
| Bytes a packet besides the exits' feed | **4.8** | | at most 2: missed |
| Covered packets/s a core | **35,331** | | 250,000: missed |

All 1,578 tamperings and link losses were reported with the right kind, hop and connection. The lab shed 38,250
packets, and no tap lost one.

The bottleneck was CPU, by way of jitter. ChainWitness took 22.8 cores (15 us a packet, 60% of it in the witnesses) and
the lab 18.6, so the servers were about 70% busy, and waiting for a core made the path nine times rougher than its
model. The planner then gave up on such paths: 46% of packets read `too_few_carriers`, and only 0.1% `timing_noise`.
That is why it now [plans for rough paths](timing-code.md#rough-paths).

## Earlier: 11 machines, and what a real network does to the timing

Commit 8768703, one run each. Six machines of 1 core held five ledgers and a gateway, and five of 2 cores held a server
each. The tunnels' round trip was at least 3 ms.

    fleet init --hosts hosts.txt --control-hosts 6 --ledgers 5 --gateways 1 --spread 10 \
        --rate 20000 --max-chain-rate 3000 --seconds 60 --seed 44      # A; B adds --max-delay 15ms
        --rate 75000 --max-chain-rate 12000 --seconds 40 --seed 42     # C; D adds --max-delay 15ms; E is C with seed 43

Figures for the 10 spread chains are in brackets.

| | A | B | C | D | E |
|---|---|---|---|---|---|
| `max_delay` | 3 ms, the default | 15 ms | 3 ms | 15 ms | 3 ms |
| A verifier and a ledger leader killed | yes | no | no | no | yes |
| Offered, packets/s | 20,071 (6,003) | 20,071 (6,003) | 75,116 (2,264) | 75,114 (2,264) | 72,936 (2,508) |
| Wrong verdicts, or packets without one | 0 | 0 | 0 | 0 | 0 |
| Timely coverage, % | 63.6 (**2.8**) | 99.7 (100) | 65.1 (**0.02**) | 97.5 (87.1) | 55.5 (**0.3**) |
| Verdicts within 2 s, % | 97.2 (96.3) | 99.93 (100) | 93.1 (97.5) | 99.76 (99.4) | 89.7 (92.8) |
| Slowest verdict, s | 2.33 (2.26) | 2.28 (1.50) | 2.62 (2.21) | 2.54 (2.11) | 2.59 (2.28) |
| Added delay at p99, ms | 4.4 (4.5) | 15.4 (15.7) | 5.9 (5.8) | 16.8 (16.3) | 6.2 (6.5) |
| Path jitter, ms | 4.1 (3.6) | 4.3 (3.5) | 5.9 (4.7) | 5.2 (5.5) | 9.2 (6.5) |
| Bytes a packet between machines | 9.2 | 11.2 | 4.7 | 5.1 | 4.7 |
| ChainWitness's cores | 2.9 | 2.7 | 4.4 | 4.2 | 4.1 |

- **With the default `max_delay`, spread chains were all but uncovered.** A hold of 3 ms cannot be read through 3.5 ms of
  jitter, and a chain of a few hundred packets/s has no carriers to spare. Holds of about four times the jitter brought
  coverage back, and the packets paid for it in delay. Only B met the targets of 99% and 99.9%, and not at the default.
- **Noise also makes verdicts late.** In C's log, 2,267 of the 2,278 verdicts over 2 s were `timing_noise`, with a median
  of 1.83 s against 0.45 s for clean ones. The judge has since learned to give up as soon as a block has no try left.
- **I first blamed CPU alone**, since five taps, a verifier, the lab and the tunnel shared two cores. But a
  quarter of the load (A) left spread chains as badly off. Chains on one machine did recover, from 67% to 90%.
- **The kills hardly showed.** In A, the slowest verdict in the 4 s after each was 2.15 s and 2.13 s, and no reader went
  over 0.7 s without one; that ledger led four groups. In E they were 2.58 s and 2.36 s. The supervisor restarts a killed
  process at once, and these loads are far from any peak.
- **The target of 3 bytes a packet was missed.** Raft alone sent 2.5 in C and 4.1 in A, and a spread chain's taps answer
  their verifier over the network. The 20-machine run, at twenty times C's rate, met it.

## Earlier: faults on 11 and 12 machines

The same machines, and in the second run one more server. The five ledger machines also held two of the three gateways
and all three verifiers, so their faults hit those too. A power loss drops what was not synced. Both were before 0.1.0;
[the closing check](fault-checks.md#the-closing-check) repeated the second for 0.2.0.

    fleet init --count 12 --control-hosts 6 --ledgers 5 --gateways 3 --verifier-pool 3 --spread 6 --rate 20000 \
        --max-chain-rate 3000 --chains 60 --tamper 0.0005 --strays 1 --seconds 240 --audit --seed 45

The first run had 11 hosts, `--seconds 190` and `--seed 41`. Figures for the 6 spread chains are in brackets.

| | 11 machines, 8768703 | 12 machines, 47fcb44 |
|---|---|---|
| **Promise violations, and packets without a verdict** | **0, 0** | **0, 0** |
| Blocks checked; verdicts read again at the end | 35,311; 42,628 | 50,142; 54,187 |
| Tamperings and link losses: done, reported exactly | 2,596, 2,592 | 3,664, 3,660 |
| Timely coverage, faults included | 87.5% (34.8%) | 93.7% (63.6%) |
| Verdicts within 2 s | 93.2% (86.7%) | 96.2% (92.6%) |
| Slowest verdict | 7.2 s (7.2 s) | 5.9 s (5.9 s) |

Times are from the readers' logs. The machines' clocks agreed within tens of milliseconds.

| Fault | Until all chains were current, 11 machines | 12 machines |
|---|---|---|
| Power loss of one ledger machine | 2.2 s | 2.2 s |
| Power loss of all five for 3 s, twice | 1.8 and 3.2 s after the restart | 1.4 and 1.7 s after it |
| Two ledger machines cut off for 8 s | no spell stood out | 1.4 s, two chains |
| Two others, one way | **5.7 s** | 3.9 s |
| Two disks held to 20 operations a second | none fell behind | none fell behind |
| Three, a majority | 0.2 s after the disks recovered | 0.2 s after |
| A ledger machine paused for 6 s | no spell stood out | 1.9 s, one chain |
| Power loss of a server for 3 s | 3.6 s after the restart, spread chains only | 3.8 s after it |
| A ledger and verifier machine destroyed | | 1.9 s |
| Its replacement, 53 s later, from the founding copy of the disk | | no spell stood out |

Readers were told that they were behind within 1.9 s of each fault that held them up. Single chains also fell behind for
under a second between faults, as in the runs above, so the smallest entries may be that.

What these runs do not show:

- The server that lost power lost its record too, so its own chains are checked only from its return.
- No server was destroyed. A second ledger machine was, but the step ran late, after the traffic had ended.
- CPU and byte counts leave out the machines that restarted, so none are given.

## What the earlier runs found in the lab

- **`offered_pps` read 36,104 for a run of 20,000.** Hosts that came back late shortened the mean time. Fixed before the
  12-machine run, which read 18,793, the rest being the lost record.
- **Eight drops on spread chains were counted as misreported**: three and four in the fault runs, and one in B. For the
  seven that I looked up, the log shows a `drop` on the right hop at that time. From the code, the checker is at fault: it
  cannot see a remote firewall's policy drops, and lets one on the same connection claim the finding first. Since fixed. One
  modification was excused by a blind tap.
- **A rehearsal of 40,000 chains on one machine failed**: 20 loopback hosts and 152 nodes, beside builds that took the load
  average to 115. The 40 s allowed did not suffice to add the chains, group 0 became unreachable, and no reader got a
  verdict, since a stream that names a chain with no verifier is refused whole. I could not tell the product's share in
  that from the machine's. Such streams are now served, and run I above added 40,000 chains in about 15 s.
