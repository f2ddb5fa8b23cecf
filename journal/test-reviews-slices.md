# Review of the tests that changed with slices

A reviewer (a model) that wrote none of them read each change. It broke the code on purpose in 14 ways to see which tests notice.

## Weaker than they should be, and mended

| Test | What was weak | Now |
|---|---|---|
| `trial.cc`, "a doubted packet is decided" | Any taken packet could get a gap's doubt while undecided, and stay so. | Its `lo` must be past the core's present, by less than `kLookAhead`. It must be decided once the present is there. |
| Three of the four `BusyShadow` tests | The packet that came again was the last of its tick. The sieve leaves that one to be counted, so the tests passed with the shared filter empty, unsaved or never left. | It is from the middle of a tick. Each of those three faults fails a test. |
| `Sieve.NorInShadows` | It let 1 history in 100 differ marginally. | 1 in 200. After [N4750](bugs/N4750-copies-take-an-overtakers-place.md) 7 of 2,000 do, where 11 did. |

## Added, and seen to fail

| Test | Fails if |
|---|---|
| `BusyNat.EachHopKnowsAnUnloggedTwinByItsOwnName` | The filter gets only the first hop's names. |
| `BusyShadow.ANewKeyExcusesNoInjectionThatItsListsCanTell` | The filter is used in a key's overlap. |
| `BusyNat.ANextOwnerKnowsWhichPacketsAheadOfItsPresentHaveNoFamily` | `has_family` is not saved. |

These older ones were seen to fail too: the test of a gap with no shadow, that of format 3 (in two ways), `N3202_ItsPacketsDoNotWaitToBeExcused`, `Recovery.TellsTheCoreTheSameInBriefAsInFull` and `Untie.InPlaceGivesTheSameTracesAndSightings`.

## Accepted

| Test | Why |
|---|---|
| `FourThreads.AFloodsEndlessStepsLeaveThreadsForOthers` | It checks the same order, and a tenant's limit at every start. |
| `Firewall.SurvivesAnySavedBytes` | It must spoil the current format. Spoilt bytes of format 3 are no longer tried. |
| `BusyChain.N3300_*` | Its rate rose fourfold so that the skip which it needs still happened, and its assertions stayed. It has since been rewritten for counting, which we did not review. |
| `BulkRig::finish` | As strict as before on the old loads. With repeats, junk or a blind tap it passes even if no deed is told, so those benches prove no right answer. |
| `BusyGap.N3202_*`, for the script | They hold the cause and the count. No test has a paused witness on the real programs at that rate. |
| `Histories.SiftedAsIfBusy` | It is new. It has more slack in time and no exact replay, and the older histories keep both. |
| `mutants.py` | It follows the code. We did not run it. |

## Loosened by this review

`Sieve.*` has two allowances, each as narrow as its cause. No second model has checked them.

- A finding may lack its packet on one side, if that side had already doubted the packet for a gap (seeds 9479 and 17967).
- A harmed packet may be vouched for, if a hop made a copy of it and the copy fits an honest history (seed 17469).

`Junk.H902_IsToldThoughItsBacklogIsSkipped` has 12 MiB in place of 32, and the same assertions. It needs a flood that outgrows its share. With N4750 mended the chain peaked at 7.9 MiB, where it had reached 16.3, and so never gave up its backlog.
