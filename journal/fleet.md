# Runs on many machines

## The problem

One machine hides what a fleet adds: a real network between the hops, disks that really forget, and a control plane
with thousands of clients. `chainwitness-lab fleet` ([docs/lab.md](../docs/lab.md#many-machines)) runs the checked
experiment on many. This entry lists every run, and every one that could not be made.

The machines were cloud VMs joined by user-space tunnels; speeds vary up to twofold, and the tunnels use the VMs' own
cores. All packets were real. No figure here is extrapolated.

**The two fleet runs were not made, nor the one on 100 machines.** The provider had no machines to give: it refused five
requests of 12 to 64 cores within an hour, and the most that we could then gather was twelve small ones. So 25 million
packets/s, 40,000 chains, 1,000 machines and the loss of 1% of them are all **unmet and unmeasured**. The controller's CPU
and the connection counts at that size are known only [from the simulator](placement.md).

![Offered and covered packets a second against machines](../docs/scaling.svg)

The plot (`tools/plot_scaling.py`) has all but the fault runs. Machines, loads and commits differ, so it is not a scaling curve.

## 20 machines, 1.5 million packets a second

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

## 11 machines: what a real network does to the timing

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

## Faults on 11 and 12 machines

The same machines, and in the second run one more server. The five ledger machines also held two of the three gateways
and all three verifiers, so their faults hit those too. A power loss drops what was not synced.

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

## What the runs found in the lab

- **`offered_pps` read 36,104 for a run of 20,000.** Hosts that came back late shortened the mean time. Fixed before the
  12-machine run, which read 18,793, the rest being the lost record.
- **Eight drops on spread chains were counted as misreported**: three and four in the fault runs, and one in B. For the
  seven that I looked up, the log shows a `drop` on the right hop at that time. From the code, the checker is at fault: it
  cannot see a remote firewall's policy drops, and lets one on the same connection claim the finding first. Not fixed. One
  modification was excused by a blind tap.
- **A rehearsal of 40,000 chains on one machine failed**: 20 loopback hosts and 152 nodes, beside builds that took the load
  average to 115. The 40 s allowed did not suffice to add the chains, group 0 became unreachable, and no reader got a
  verdict, since a stream that names a chain with no verifier is refused whole. I could not tell the product's share in
  that from the machine's, and had no quiet time to repeat it.
