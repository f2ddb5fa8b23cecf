# Changed tests of stalls, mixed blocks, history, full disks and the page

A model that wrote none of these changes read each beside its earlier form. It ran none of them.

| Change | Was the old test wrong or outdated? | Is the new one as strict? |
|---|---|---|
| `History::read` in `periods_test.cc` asks for `type=tampering` | Outdated. It took every incident's id for a block's number, and an outage now raises a `stalled` one (U10). | Yes: a stall's id can no longer stand in for a missing block's. These reads no longer try the path with no `type`, and none holds a stall to its period. |
| `Tags.K16_*` and `Vlans.F64_*` look at the text | Outdated. A mixed verdict now keeps its connection, unshown (N2024). | Yes, with `SharedFlows.N2024_*`, which checks the JSON. But neither asks that a named block *does* say "flow is", so rewording that would empty both. |
| `Incarnations.H1112_*` expects `history` | Outdated by N2364. | Yes. Its last demand, that no problem is left, moved to `N2364_*`. |
| `LosesNothingOnAFullDisk` | It had been bent for a fix that was undone. | Yes. Its steps, demands and 16 MiB disk are those of 27175e74. |
| `Open_H509_*` became `H509_WritesAndErasesWithinItsReserve` | It expected the bug. | Stricter than that one. **Weaker than 50d39c9b's in one way:** see below. |
| The last change to `lab/netns/watched.sh` reads `unlogged` sooner | It allowed for packets that were shed after the trouble. | Stricter than just before. It is still weaker than 27175e74's, which allowed for no shedding. It does so only beside a verdict that names the tagger. |
| Four scripts of `tests/finds/page` became `page_details_check.py` | Two expected their bugs. | Yes. Each demand is there, the narrow page's through `picture`. The early times must now show their year. |
| `tools/fuzz` gave an input 60 s | No. | **Refused,** since [N1972](bugs/N1972-a-far-time-in-a-manifest-slows-verify.md)'s input took 32 s. It has 10 s again, and only CI's new run of the seeds has longer. That is agreed. |

**H509.** The test writes 0.5 MB at the reserve, where 50d39c9b's wrote 5 MB. It wants more room back, 12 MiB for 8. The cut was first refused, since no reason was given.
The entry now gives one: only a tenth of the disk is kept for such writes, and a node at its reserve writes only ticks and commands. That is agreed for the bug as it was found.
But no test shows what a large command, such as `chain apply` of thousands of chains, does to a small disk at its reserve.
