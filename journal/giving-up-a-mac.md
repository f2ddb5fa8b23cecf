# Giving up a MAC in time

**The problem.** With no fault of a node, verdicts took over 2 s wherever MACs failed: under noise, stolen time or jamming ([K88](bugs/K88-stall-puts-quiet-chain-behind.md), [K90](bugs/K90-jamming-makes-late.md)). On the whole fleet 10.7% did (not our run). A developer (a model) did this work.

## What they waited for

We noted the last thing that each late block had waited for, in `bench neighbours --servers 24 --simulated-seconds 15`.

| Blocks told after 1.95 s | A guest's patience with its host | The chain's own packets, still inside | Its round's packets or findings |
|---|---|---|---|
| A third of the CPU stolen | 2,176 | 404 | 2 |
| Jammed by 200 ms | 1,581 | 190 | 9 |
| That, and 3% tampered with | 648 | 99 | 13 |

**Our plan was mostly wrong.** It began with settling blocks singly, which is the last column. The deadline of 1.65 s is in the tagger's time, so the path's delay came on top of it. A guest then waited for its *own* packets, which carry nothing, and a poll more for its host.

## The steps

1. **Forecast the MAC.** A block stops waiting once its MAC would miss the deadline at twice the bits a packet and twice the rate that it has had. Packets that the tagger has listed and that are still inside count in full. So a long path, or a replay, waits as before. A host posts its forecast for its guests, and wakes them.
2. **Settle an old block by itself.** After 1.2 s it needs only what lies before the end of its own last run.
3. **Poll a quiet chain from 1.35 s,** when the forecast can first end its wait, and not from 1.65 s.

Verdicts within 2 s, in %, with seed 1, which we tuned on:

| | Before | Step 1 | And 2 | And 3 |
|---|---|---|---|---|
| `--max-chain-rate 150 --jitter-us 4000` | 99.84 | 100 | 100 | 100 |
| `--max-chain-rate 150 --steal 0.33` | 60.8 | 96.7 | 96.7 | 96.8 |
| `--max-chain-rate 500 --jam-ms 200` | 72.6 | 99.70 | 99.80 | 99.78 |
| The same with `--tamper-busy 0.03 --tamper-quiet 0.03` | 89.7 | 99.85 | 99.91 | 99.91 |
| The 99.9th percentile on calm servers, ms | 1,794 | 1,777 | 1,777 | 1,687 |

K90's test needs step 2: it has 2.16 s before, and 2.03 s with step 1 alone. K88's needs step 3.

With seeds 2, 3 and 4, before and after all three. No run had a wrong verdict.

| | Within 2 s, % | Timely coverage, % |
|---|---|---|
| Calm, `--uneven` | 100 in all | 99.98, 99.98, 99.95 in both |
| One chain of up to 40 packets/s | 100, 99.95, 100; 100 in all | 90.1, 83.1, 85.5; 90.6, 84.1, 85.9 |
| 4 ms of jitter | 99.74, 99.83, 99.75; 99.94, 99.98, 100 | 80.2, 77.9, 75.8; 81.3, 78.4, 77.3 |
| A third stolen | 68.0, 67.2, 67.2; 96.8, 97.1, 97.3 | 15.2, 12.5, 15.2; 16.7, 12.8, **14.2** |
| Jammed | 81.8, 78.9, 76.3; 99.67, 99.77, 99.89 | Under 1 |
| Jammed and tampered with | 93.7, 90.9, 90.6; 99.68, 99.61, 99.67 | 86.8, 85.3, 84.3; 87.7, 87.0, 86.6 |

The delays are counted from the tagger, so a jam's own 0.2 s is in them.

**The cost.** A burst that begins 1.35 s or more after a silence no longer confirms the round before it. With lone chains of nothing but TCP bursts, coverage was 16.9% with no reach past the tagger's log, and 15.9, 15.9 and 16.4% with 0.3, 0.4 and 0.5 s. With the reference mix it did not move. Lone quiet chains are polled 4% more.

**A cost that we missed at first.** Step 2 gave a lossy chain more writes with findings, and so more checkpoints and 20% more bytes. A block with findings now waits for its round again ([V1002](bugs/V1002-network-chainwitness-sent-bytes-beside.md)).

## Options that were not built

| Option | Why not |
|---|---|
| An earlier deadline for all | A tester (a model) found that 1.4 s costs 10 points of coverage under noise. |
| A deadline on the verifier's clock | A chain with a long path would never be clean, and nor would a replay. |
| A flag in the manifest for a tagger that holds nothing | It needs a format. The forecast sees the same, and jamming too. |
| Tell every block as soon as it is settled | Each round would take several writes to the ledger. |

**What is left.** With a third of the time stolen, 3% are late. They are guests whose fold no host has yet been seen to begin, while paths stall for 0.3 s.
[A review](test-reviews-speed-busy.md) found that an heir could drop a doubt about an extra packet that came just after an early block. That is mended as [N9200](bugs/N9200-heir-drops-doubt-past-early-block.md).
