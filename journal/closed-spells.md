# Closed spells

This replaces the code of [timing-code.md](timing-code.md), [chain-order.md](chain-order.md) and [rounds-and-lanes.md](rounds-and-lanes.md).
Figures are from `bench channel` unless they say live. The captures and delay traces are inputs; the runs on them are ours.

## The problem

The old code drew a symbol from each packet's digest, and read exit times alone. It held 38% of the reference mix's packets. It failed when a
firewall blocked the carriers, when connections took different paths, and on a full link. A kernel program, which can afford the clock and
a small table but no digest, could not run it.

## Two codes

Both bet on exit time less logged arrival time. *Spells* draw a symbol from the MAC and the clock. *Digest marks* draw it from the MAC and
each packet's digest, at odds set by the last round's rate. `--duel spells|digests` runs either under one plain driver
(`lab/channel/duel.cc`), with the same plans, path model and betting. The driver never shortens holds or stops early, so both hold more than the product does.
These are seed 7, on rates and paths that nothing was tuned to. Each cell is spells, then digest marks.

| Traffic | Coverage, % | Held, % | Spells a second | Median ms to confirm | Arrival bytes a packet |
|---|---|---|---|---|---|
| 200 reference chains, 300 µs of Pareto jitter | 99.8, 99.8 | 18, 19 | 37, 38 | 130, 115 | 0.45, 0.72 |
| The mix at 40 packets/s, exponential jitter | 93, 93 | 79, 83 | 22, 24 | 614, 557 | 1.5, 1.6 |
| The mix at 200, on a measured trace | 100, 100 | 42, 45 | 52, 54 | 140, 120 | 1.0, 1.1 |
| The mix at 4,200, the same | 100, 100 | 13, 14 | 46, 44 | 80, 70 | 0.42, 0.63 |
| The DNS capture, half blocked | 100, 100 | 38, 34 | 55, 64 | 183, 186 | 0.9, 1.1 |
| The SIP capture, paths 2 ms apart | 99.0, 98.9 | 58, 58 | 37, 37 | 313, 309 | 1.9, 1.9 |
| A tunnel of 8,000, six functions, 1 ms | 99.1, 99.0 | 35, 28 | 145, 198 | 66, 69 | 0.29, 0.67 |
| 8,000 queries, 97% blocked | 100, 96 | 23, 39 | 96, 202 | 278, 1,019 | 0.56, 1.0 |
| The mix at 80, and a blocked flood of 40,000 that comes and goes | 93, **2** | 45, 58 | 166, 938 | 651, 380 | 0.27, 1.0 |

The p99 of added delay was 2.7 to 2.9 ms for both. On ordinary traffic digest marks confirm about a tenth sooner, since every packet of a burst
gets its own bet. Spells win under floods: a blocked packet's spell still shows on the packets behind it, and the odds follow the gap and not last round's rate.
Digest marks also need a digest for every packet before it may pass. We chose spells.

A schedule that ignores packets altogether was not built. It gives a lone packet a hold that is uniform up to the limit, where we can choose the
best few lengths, and the gate needs a word of state anyway to keep order.

## Choices

- **Odds grow with the gap.** With fixed odds a cell, a sudden flood fills every cell, the gate never opens, and the holds say nothing until the process
  makes a new plan. With odds in proportion to the gap the gate adapts by itself.
- **One bet for each cell's first delivered packet.** Packets behind it were queued under either hypothesis, so they add little. A filter over all of them gives
  a ratio that averages 1 at each step but is no martingale, so it could not be stopped at will. That is reasoning; we did not build it.
- **One measure of trouble.** Sent bits over read bits covers noise, blocking and full queues alike. The old noise report saw none of the last two.
- **Stop by budget, not by acknowledgement.** A report takes 240 to 480 ms, which is a whole round. Only bad news is sent at once.
- **Log at departure, with the time of arrival.** Logging on arrival would let a pull report a packet that a dying tagger never sends, which reads as a drop.
- **No own lanes.** A gate cannot tell connections apart. They added no coverage while evidence could be had. Without it, an altered packet now spoils its round.

| Coverage and packets held, % | Old | Now |
|---|---|---|
| 200 reference chains | 99.7, 38 | 99.7, 7 |
| Queries at 12, 15, 20 and 25 a second | 43, 74, 97.6, 99.8 | 57, 86, 99.1, 99.9 |
| The mix at 100 and 300 packets/s | 99.9, 84; 99.7, 73 | 99.9, 56; 100, 20 |
| The mix at 120 and 300, with 2 ms of jitter (coverage) | 1, 17 | 78, 100 |
| The mix at 100 on the overloaded VM's trace (coverage) | 66 | 98 |
| Teams, web and video captures (coverage) | 87, 97, 90 | 89, 98, 93 |
| Manifest bytes a packet, reference chains | 0.38 | 0.74 |

## What went wrong

- **Bursty captures lost 6 points** at first. The cap of one mark a hold suits dense traffic; a burst begins with the gate open and has room for six. Twelve gained
  2 more points on Teams and cost the tunnel 4.
- **A flood's second round failed.** The first had confirmed it, so the flood became the usual rate and the budget was trusted. But with few survivors, sent bits
  say little of read ones. A dear path now always waits for word.
- **Rounds ended inside bursts,** right behind the packet that found them ready. Waiting 0.3 ms keeps copies that were sent together in one block.
- **The tagger gave up for good,** live, on a loaded host. A blocked flood cost 30 times its bits, which counted as hopeless, and probes of twice the bits could never
  show otherwise. The verifier also threw away what failed MACs had taught it, so it never learned 2 ms of noise. The simulation had shown neither.
- **One call's block in 10,000 failed,** since a slow round ends before any report can come. A floor of 2.5 times the bits left none in 600,000.
- **`tag` with 1 ms holds** covered 9% on a full link. It now always holds for `max_delay`.

## What it cost

- Pinned packets limit regrouping. With no verifier, a simulated inline tagger at 300,000 packets/s sends 10.8 packets a message, where it sent over 17.
- The path model outlives a round and is not in the checkpoint. A new verifier starts without it, so a MAC that was only just confirmed may not be again. No verdict is wrong.
- Packets seem to enter the chain up to 3 ms early, so more identical copies overlap there.

## Live

`bench cluster`, 20 s, on a shared machine whose load was two to three times its cores. That added 1 to 5 ms of jitter, so these are floors. No verdict was wrong.

| Case | Timely coverage |
|---|---|
| 20,000 queries/s, 90% blocked; the mix, 70% blocked | 100%; 100% |
| 20,000 queries/s with 50 getting through | **10% and 36%**, at 2.5 and 1.3 ms of jitter. Simulated chains of 50 packets/s also fail at such jitter. |
| The tunnel | 97% |
| Paced; bulk | 100%; 99.8% and 100% |
| Paths 3 ms apart, at 2,000 packets/s | 100% |
| A full link: short queue; shared | 100%; 95% and 100% |
| Restamped, at 10,000 and 60,000 packets/s and in a flood | no clean block |
| 28 chains at 4 to 5 ms of jitter, beside 0.2.0 at the same time | 89%, against 73% |

Quiet chains, the blocked flood and the verdict delay are taken further in [folding.md](folding.md).
