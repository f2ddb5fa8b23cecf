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

At first readers fell 80 s behind at 1 million packets/s with no fault, because the ledgers could not serve 560,000
verdicts a second; [ledger-layout](ledger-layout.md#following-half-a-million-verdicts-a-second) has the cure. These figures
are from after it: `--seconds 24 --disturb-after 8`, with the cluster and the lab on six cores of a machine at a load of about
30. About 250,000 blocks were open. **All 13.5 million verdicts were the same in every run.** Times vary with the other load,
so every run at these settings is given.

| Run | Current again, s | Slowest verdict, s |
|---|---|---|
| No fault, with less beside it | never behind (twice); 5.1 to 5.6 (four times) | 1.72 to 1.97 |
| No fault, with more | 15.8, 9.7 | 3.33, 2.85 |
| `kill` | 6.4, 11.7, 5.6 | 4.5, 4.6, 4.3 |
| `kill_leader`; verdicts paused for 0.44 s | 5.3 | 1.74 |
| `move` | 5.4, 17.4 | 1.78, 4.5 |
| `move_kill_old`, `move_pause_old` | 15.0, 5.5 | 5.1, 3.1 |
| `move_kill_new`, `move_pause_new` | 18.1, 12.1 | 8.5, 6.7 |

The figures of 5.1 to 5.6 s are one spell of 0.1 to 0.3 s, at the same place in the traffic each time. Our first guess was
that a chain with many open blocks looks for the oldest only when a round ends. That can make it look too old, so it now looks
again after 1.2 s, but the spell came back. It is the busiest chain, which has about 80,000 verdicts a second: its reader gets a
backlog at the tenant's limit of 100 MB/s. A stream's age also stood still until it had wholly caught up, and now follows it.
The spell then showed in one run of two, for 0.1 s.

**The 5 s target is missed here.** The controller takes about 1.4 s to give up on the verifier, and the heir then has about
4 s of traffic to make up. The cluster and the lab need 3.5 of the six cores just to keep pace, so that takes some 5 s.

A drain used to move every chain at once, which is a kill without the wait. It now moves about 10,000 packets/s every 100 ms.
Each chain still pauses while its heir claims and replays it, so a verdict that was due at 1.8 s can be late. An heir that
replays before it claims would close that gap, and was not built.

With every flow at 50 packets/s (`--even --rate 25e6 --servers 16 --seconds 7 --disturb-after 4 --log-mib 4096`), 500,224
blocks were open, and all 3,573,391 verdicts were the same after a kill. Readers were current after 22.4 s, and after 21.4 s with
no kill: one verifier does about 8 million packets/s, so it is behind, and not wrong, and the load needs four. The logs were eight
times the default, so that none overran, and the lab played them up to 0.5 s late.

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
- That spreading the chains over groups would let the ledgers keep up. The cost was in each read.
- That the verifier would be the main cost. At a verdict for every two packets, the ledgers are.
