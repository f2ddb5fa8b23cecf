# Where a failover's seconds go

With 500,000 flows, readers were behind for 8.6 to 10.1 s after a kill, and 5 s after a move. The target is 3 s. **With one heir it is missed.** With four it is nearly met at half that size. [Spill threads](spill-threads.md) came later.

A developer (a model) had seven shared cores of a machine at a load of 35 to 127, where the full size was 5 s late with no fault. So all figures are of `bench failover --flows 250000 --rate 500000`, unless they say otherwise.
The same build took from 4.3 to 8.4 s as the load changed. Only large effects show through that.

## The phases

`--timeline` prints the heirs' progress. The threads' shares are from `perf` in two runs.

| From the kill, s | What happens | Limit |
|---|---|---|
| to 0.5 or 0.9 | The controller misses a heartbeat, is refused, and assigns. | 675 ms of silence, and two ticks |
| 0.15 more | All 512 claims | |
| 0.7 to 0.9 more | The heir pulls and decodes about 4 s of logs. Its side threads are idle. | Its own thread, at 90% |
| to 2.0 | The first verdicts are saved. Most of the replay so far had been told before. | |
| to 4.2, or up to 8 | Hundreds of chains gain slowly. The heir's own thread is at 75 to 85%, the side threads use one core, and two or three cores are idle. | Chains wait up to 2 s in `WorkTurns`, and stop reading meanwhile. |
| 0.3 to 1.4 more | The heaviest chain alone | One thread |

Checkpoints were 0.7 to 3.9 s old at the claim, with the outage, and reach back another 0.9 to 1.9 s for their open blocks.

**The floor,** by estimate: 0.6 s to notice, 0.15 to claim, and 2.7 s of logs even with a checkpoint each second. The heaviest of 500,000 flows' chains has 147,000 packets/s at about 2.5 us, so alone it needs 1.6 s more.
With 0.2 s to save and read that is about 2.5 s. A machine that dies sends no refusal, which adds 0.8 s. So 3 s needs a thread for that chain from the start, and several heirs or a far lighter main thread.

## What was tried

Each figure is the time until readers were current, in seconds.

| Change | With | Without | |
|---|---|---|---|
| **A dead verifier's pairs go to the next heir once one has 100,000 packets/s** | `--spares 4`: 3.0, 3.1, 3.4, 3.4 | One spare, just before and after: 6.6, 7.1, 6.4, 8.9, 7.5, 6.0, 5.7, 4.5 | Kept. Before, the first spare with room got everything, so we compared with one spare and did not run the old build with four. The default bench has one, and gains nothing. |
| **A queued chain is asked again, at its turn, whether to go to a side thread** | 7.5, 5.2, 8.4; 7.0, 8.0 | 7.8, 7.1, 8.6; 8.1, 8.4 | Kept, but **the gain is within the noise.** A chain that was queued before its backlog came replayed it on the main thread. The first three kills fell in the traffic's opening burst. |
| That, and turns of up to 50 ms (52d3ed31) | 6.5, 7.5, 6.2; 10.8, 13.3 | The same | Undecided. In the last two the undisturbed run was behind too. |
| Decode long answers on side threads (9e6fa03e) | 7.5, 6.0, 5.7, 4.5 | 4.4, 6.7, 4.4, 6.4 | The first verdict came about 0.2 s sooner, and the last no sooner. The four heirs' last two runs had it too. |
| Side steps of 250 ms for an heir (356e8eb3) | 6.6, 7.1 | 6.4, 8.9 | No gain. Nor with 32 chains at 320,000 packets/s: 1.9, 2.0, 2.2, 2.0 against 1.9, 2.0, 1.6, 1.9. The four heirs' first two runs had it. |
| A checkpoint every second for all but slow chains | 7.6 | 4.3 | One run. It can save only 0.7 s of a 4 s replay. |
| A drain of 50,000 packets/s a tick, not 10,000 | 3.2, 4.1 | 5.2, 5.4 | The slowest verdict rose from 2.0 and 2.2 s to 2.3 and 4.3. A move lasts as long as its drain, and each step makes a few chains late. |

Those three commits are in the history, beside the main line.

## Wrong guesses

- That the replay is long because checkpoints are old. They were fresher than their limit of 20 s suggests.
- That the cores were full. Four heirs on the same cores halved the time.
- That guests waited 3 s for their hosts, since the slow spell lasted that long. This bench folds no MAC.

## Not built

- **Noticing a closed connection at once** saves 0.5 s, and only when a process dies and its machine lives. Its supervisor then restarts it anyway.
- **Splitting one pair among heirs.** A busy server's chains still go to one.
- **An heir that replays before it claims** is what a move needs to make no verdict late.
- The number of chains matters more than the packets: 32 chains were current in 2 s. What a step costs the main thread (its checkpoint, `bytes_held`, its page) should move to the side thread.
