# Failing over with 500,000 flows

## The problem

A verifier that dies holds half-decoded blocks, and its heir must reach the same verdicts from the taps' logs. Live
traffic cannot show that: no two runs have the same timing, so their verdicts differ anyway. Nor can one machine
push 25 million packets/s through sockets.

## Method

`bench failover` founds a cluster and learns its chains' keys as a tagger would. It passes the flows through the
real taps' logic once, pulls them every 100 ms, and keeps the answers as *tapes*. Each run starts real ledger,
gateway and verifier processes on a copy of the new data folder. Lab threads at the taps' addresses write the tapes
into real `tap::Log`s in real time, and the real pull service answers from those. One reader a tenant follows every
verdict through the API.

The first run is undisturbed and its logs have no limit. Its verdicts must add up to the packets, policy drops and
tamperings that were made, by kind and hop. Every later run is compared with it verdict by verdict, in order.

| Choice | Other way | Why |
|---|---|---|
| Play into real logs | Answer pulls straight from the tape | A release that came too early, or a log that overran, would not show. |
| Keep details for one chain in eight, and tamper only there | Keep all | 300 million packets at eight points would take tens of gigabytes. A question about another chain gets no evidence, and would show as a difference. |
| Scan verdict lines for a few members, and hash the rest | The lab's usual follower | There are 570,000 lines a second. |

A tape adds up to 100 ms to each verdict, since its runs close on its own schedule and not when the verifier pulls.
The tagger hears one noise report, at the start. A stray's times are not compared, as they rest on the verifier's
estimate of a tap's clock. Keys are new at each invocation, so a seed fixes the traffic but not the carriers.

## Figures

### Full size

One run each. The quiet machine is a 32-core AMD EPYC VM, with the verifier as it was at 30d7a9c.

| Case | Open blocks | Verdicts after the kill | Current again: undisturbed | killed |
|---|---|---|---|---|
| 1 million packets/s for 16 s, quiet machine | 256,534 | The run was cut off at a time limit | 91.5 s | |
| The same for 5 s, on two cores of a loaded one | 253,558 | All 2,718,975 the same, 21 tampered | 42.6 s | 47.1 s |
| 25 million packets/s for 7 s, one verifier, `--log-mib 4096`, quiet machine | 500,224 | All 3,751,266 the same; 241 tamperings | 20.5 s | 25.7 s |

**The verdicts are the same, but the 5 s target is missed, and no move was timed at this size**: readers fall behind
with no fault at all. At 1 million packets/s the flows make 570,000 verdicts a second, and under 100,000 a second
reached the readers. The verifier is not the cause: it took 15 s of CPU for the 16 s, against 42 s for the gateways
and 134 s for the ledgers.

Part of that was the benchmark's fault. To keep the chains on one verifier it gave all exits one server, which also
put every chain in one Raft group, so one leader's thread served all reads. It now drains the spare verifiers
instead, and the chains spread over the groups. **The full size has not been timed since.** In a short profile of
the new layout the ledgers' time went to RocksDB's inserts and compactions. A read also scans flow rows to name each
verdict's connection, which is a suspect but was not measured.

One verifier cannot keep up with 25 million packets/s: it is behind, and not wrong. On such traffic it does about
7 million a core (see the last table), so the load needs four or more. `--verifiers` shares it out, and has not been run
at that size. The run above had logs eight times the default, so that none overran.

### Small: 10,000 flows at 20,000 packets/s

`--flows 10000 --rate 20000 --chains 16 --servers 2 --gateways 1 --seconds 10 --disturb-after 4 --tamper 0.0002`,
on two cores of a loaded machine; one run each. All 111,463 verdicts, 25 of them tampered, were the same in every run.

| Run | Readers behind, after the disturbance | Slowest verdict |
|---|---|---|
| `none` | never | 1.55 s |
| `kill` | 0.9 to 1.9 s | 2.88 s |
| `move` | never | 1.58 s |
| `move_kill_old` | never | 1.61 s |
| `move_kill_new` | never | 1.57 s |
| `move_pause_old` | never | 1.75 s |
| `move_pause_new` | 1.0 to 5.2 s; no third verifier could take the chains | 5.15 s |

### When the logs overrun

`--even --flows 20000 --rate 1e6 --chains 20 --servers 1 --gateways 1 --seconds 8 --disturb-after 4 --log-mib 64`,
on the same two cores. The exit's log then holds 1.5 s, which is less than a failover needs.

| Run | Same | Blinded | Skipped, repeated or changed | Verifier's CPU | Current again |
|---|---|---|---|---|---|
| `none` | 162,675 | 0 | 0 | 1.1 s | never behind |
| `kill` | 64,013 | 103,853 | 0 | 8.5 s | 14.2 s |

Nothing was wrong, and readers were told. But far more was lost than the gap: about two thirds of the run. Packets
that a blind tap cannot account for take the verifier's slow path, so it seems to fall behind and overrun the logs
again. **This is not fixed.** The default log holds 12 s at a million packets/s a tap.

## The guess of the path's delay

A replay starts its `PathMeter` afresh, so its first MACs are decoded without the guess that saves about two
carriers. A block that was only just confirmed could turn from clean to unverifiable, or back. The comparison counts
those as `marginal`. There were none in the runs above, whose chains have carriers to spare. Nor were there on slow
chains: none of 9,000 verdicts, in a kill and in a move, on 500 chains of 25 packets/s (`--even --flows 1000 --rate
12500 --chains 500 --servers 1 --seconds 12 --disturb-after 7.3`, which is about a second after their checkpoints).
That is a small sample, and the flip remains possible. Only one owner's verdict is ever saved, so it would cost
coverage and never change an answer.

On 1,000 chains of 30 packets/s the verdicts were the same too, but the two cores were starved (`tap_late_max_s` 0.8)
and a move left readers behind until 4.7 s. On the 500 chains no reader was behind in the move.

## Wrong guesses

- That 500,000 flows mean 500,000 open blocks. A block closes with its chain's round, about twice a second, once
  its flow has paused for 100 ms. At a mean of 2 packets/s under half of the flows have one open. At 50 packets/s all do.
- That the verifier would be the main cost. At a verdict for every two packets, the ledgers are.
