# Trying coverage, history and acknowledgements

A tester (a model) that wrote none of these designs ran the real programs, with tampering, a fault and a change of settings at once. The machine was busy. Each case ran once, with VXLAN taps.

## Coverage

400 packets/s for about 50 s, with the tagger killed for 30 s of them. The truth is covered packets over those sent. The total, the hour and the report agreed in every run.

| Case | Before: true, and read | After: true, and read |
|---|---|---|
| Only that | 29.7%, 32.5% | 29.8%, 31.0% |
| The verifier is down too, and the settings change meanwhile | 24.9%, 26.5% | 26.8%, 24.3% |
| 20 idle seconds before the outage | 36.9%, 28.5% | 36.1%, 26.7% |
| The tagger's clock goes back an hour meanwhile | 29.4%, **0.4%** | 29.2%, 30.8% |
| So do the other taps' and the verifier's | 25.5%, **0.4%** | 30.2%, 31.5% |
| It goes forward an hour meanwhile | not run | 29.3%, 27.4% |
| It steps an hour before the outage, back or forward | 35.7%, 38.2% and 23.3%, 25.7% | not run |
| The tagger is paused instead | 77.7%, 77.7% | not run |

That found [N4632](bugs/N4632-clock-step-counts-as-outage.md). Asking why the others read too high found [N4630](bugs/N4630-quiet-tagger-watches-for-busy-one.md) and [N4631](bugs/N4631-outage-counts-in-its-last-hour.md).
About one point is left. The first block after an idle time counts a second of it as watched, which matters only in so short a run.

An outage counts once it is over. Until then the chain is behind, and a report says so. The same holds for a chain that waits for its operator after a restore.

## What held

| Design | What was tried |
|---|---|
| Acknowledgements | Five keys raced 200 writes through two gateways, with `replaces` and `note_only`, while each ledger node was killed in turn and the incident grew. 135 were saved and 65 got 409. No note was lost, doubled, given to another author or left after it was replaced, and no refused one was saved. |
| History | 256 changes in that same run. The feed and the report had each once, and the trail had the four of permissions. A chain refuses a 129th change that its verifier has yet to pass. 128 changes under honest traffic gave no finding. |
| `all_blocked` | A scan of 14 s, with a change of settings and a killed verifier or ledger node. It was one incident with all 420 packets. Once a known service was blocked it became a `blackout` under the same id, and its acknowledgement lapsed. |
| Two restores of one backup | Cursors of the surviving chain said `lost`. Those of a chain from between the restores got 400 at its namesake, and its incident could not be acknowledged. |
| Retention | With 10 s set during a ledger node's restart, the youngest erased verdict was 26 s old, and all changes of settings stayed. `LongWindows.LoseNothingYounger…` does this for long windows and random retention times. |
| The page's new tests | 20 of 20 runs of `page_truth_check.py` passed, four at a time on three busy cores. |

Reading found [N4633](bugs/N4633-selectors-are-no-permission.md) and [N4634](bugs/N4634-page-omits-switched.md).

## Not tried

Several taggers, an outage of hours and the expiry of changes were tried only in simulated time.
Just after a restore, one altered packet was told as "dropped, or perhaps altered", which is only `info`. We did not look into that.
