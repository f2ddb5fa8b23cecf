# Trying parking and the keeper

A tester (a model) that wrote neither tried [parking](no-cpu-waits.md) and the keeper thread of [N5304](bugs/N5304-taps-stall-at-a-port-change.md), from e3a18c4a on Linux 7.3.
The machine's load was 70 to 80. *Crowded* runs shared four cores with each other, and with tests that stall a CPU for up to 0.8 s. *Quiet* ones had four cores to themselves, but shared Linux's lock on interfaces.

It found [N7500](bugs/N7500-parked-flood-overruns-a-shaper.md), which is open, and [N7501](bugs/N7501-stall-of-held-frames-is-told-too-late.md), which is mended.

## Floods that change their CPU

One to three UDP senders moved every 3 to 2,000 packets, for about 2 s and up to 540,000 packets a run. Each case ran at `rx` and at `tx`. No verifier ran.

| Case | Runs | Outcome |
|---|---|---|
| No tagger | 2 | None lost or reordered. The slowest took 18 ms. |
| Spells of 3 ms, or without end | 12 | None lost or reordered. The slowest took 53 ms crowded, and 40 ms quiet. |
| Eight new keys, with the chain twice removed and the holds twice stopped | 6 | None lost or reordered |
| The tagger stopped and started | 6 | The same |
| The tagger killed, and another started | 4 | The same |
| `cwhpark0` deleted | 4 | None lost. 10 to 84 reordered, and the chain distrusted, though the reason given is a stalled CPU. |
| TCP through a new key, a stop and a start | 10 | 0.19 to 0.28% of segments sent again, and 0.21 and 0.26% with no tagger. See below. |
| A veth's ring of 256 further on | 6 | Five lost none. A crowded one lost 306, and its sender stood still for 0.2 s. Two with no tagger lost none. Not traced. |
| A `tbf` of 20 Mbit/s and 2,500 bytes further on, spells of 3 ms | 2 | 12 and 72 lost, and one reordered: N7500. None in four runs on one CPU or with no tagger. |
| The same shaper, five long spells, a packet every 200, 100 and 60 µs | 2 each | 0 and 0, 3 and 0, 22 and 49 lost. None in four runs on one CPU. |
| One of 100 Mbit/s and 10,000 bytes, every 10 µs | 2 | None lost |

Two things under TCP with endless spells were not traced. One crowded run distrusted its chain. In two quiet ones the tagger took 1.5 and 2.3 s to stop, so a parking queue may have outlasted the 2 s for which it is awaited.

A flood that never leaves its parking queue did not show, but these senders reached only 250,000 packets/s in all.

## Ports under a busy lock

`ChurningKeeperTest` takes 80 random steps: guests boot, stop, and are renamed or readdressed, ports are put and deleted, the key changes, and the played lock is taken, left, or lent for one call.
At every drain, each frame of a port that the logs have passed must be in them, or in a lapse. In 251 seeds, 1,807 frames were logged, 669 were in a lapse, and none was in neither. Four seeds stay as a test. It plays only an exit, and does not check that a stranger's frames stay out.

Two faults were the test's own. At first it deleted a port with no drain before, as no tap does, and one seed of 38 then missed a frame.
And it took `audited_through()` never to go back. That did in three seeds, and the frames concerned were not checked there. We guess at late news from the audit of a hook that has been begun anew.

## `bench cloud`

Each run has tampering, port changes, a reload, a new key and a verifier's move.

| Build | Cores | Changes a second | Timely | Wrong verdicts |
|---|---|---|---|---|
| Before | Crowded | 3 | 96.6% | 4 (N7501) |
| Before | Crowded | 6 | 86.2% | 0 |
| Before | Crowded | 9 | 44.3% | 0, but four critical incidents that a guest's move would have raised alone |
| Before | Crowded | 12 | | No result within 150 s |
| Before and after, side by side | Crowded, a stall of 0.6 s every few seconds | 2 | 76.1% and 73.3% | 0 and 0 |
| Before | Quiet | 2 | 97.9%, 96.8% and 98.0% | 0 |
| After | Quiet | 2 | 78.2%, 97.3%, 96.8%, 96.7% and 97.2% | 0 |

The quiet runs took 30 s, and most of what they lack is `too_few_carriers`. The one at 78.2% had no old one beside it, and was not traced. The later build also has twelve other commits.
Four of its five runs had 210 to 654 packets of `timing_noise`, and the old ones had none. So in the last two the tagger logged each stall that the new rule told, and each time that it held a log back by 30 ms. It logged nothing.
One of those had 544 such packets all the same, in the traffic's first and last second.

## Mending N7501

| Option | Outcome |
|---|---|
| Tell a parked frame's stall as it leaves, as a spell's is | Too late: the verifier has fixed its limit by then. Reasoned. |
| Hold the log back only once a queue is overdue | A pull in a stall's first moments still passes its frames. Reasoned. |
| Hold it back to the last look at which a queue was empty | A busy tagger's logs would all be a pull late. Reasoned. |
| **Have each queue note when it was taken, and hold it back to that** | Built. One store in each of two programs' paths, and one look at the queues for each pull. |

Our wrong guesses were that the packets were lost with their guest's device, and that two taggers had logged them.

## The new tests, repeated

The 46 new or changed real-time tests of both designs passed 20 times each, crowded, with no skip. So did those that came with this entry. On Linux 6.1 the programs load. There a seed of the churn and one case of `StalledGatesTest.N7501_*` passed, and its other case and N7500's missed their race.

## Changed tests, as a second model read them

| Change | As strict? |
|---|---|
| `NoisyGatesTest`, N6553, N1686, N6550, P9, N3341, and the merged frames of N7001 | Stricter |
| N2581 | Stricter in what it allows. Its stall is now bounded, and we did not run it against the old bug. |
| N6551 | It must now pass, but checks less than the old one would have. A stop of 0.2 s passes if it ends before the stall, and one round in five will do. |
| `N1391_OnlyAHeavyCgroup*` | The same check on an easier load. No test now has a heavy cgroup whose task sleeps at once. |
| The cloud's checker: the search from leftover harms | Yes. It pairs by the same rules. |
| The same: a clean block beside another tagger's | Slightly wider, and needed. It would miss a harm that is told of the wrong tagger while both have a block open. |
| The same: an injection up to 2 s after a quiet block's last packet | Wider than its reason, since a block lasts at most 1.5 s (`kMaxBlockTime`). It lets pass only a wrong date. |
| `NothingIsHeldWhileAFilterEndsTheHook`, and `read_link_news` | Yes, though the first now calls `mend()` itself, and so does not show that a tap does. |
| The two gateway tests that restart their gateway | Yes. That restores the state on which they relied. |
| `Follow.AmongThousands*`, 40 bytes to 65 | Yes. Any cost for each chain still fails it. |
| `StillLedger.N6603_*` | Stricter |
