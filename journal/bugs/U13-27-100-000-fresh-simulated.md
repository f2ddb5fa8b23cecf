# U13: About one fresh simulated seed in 5,000 failed the audit, and in one a stray was dated before a time that was called complete.

Status: fixed
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

27 of 100,000 fresh simulated seeds break a promise, and none has an entry or was traced to product or checker. Said to hold no false clean or intact block. Their numbers are in no file here.

**How to see it.** `simulate --fresh --seeds 100000`; see the sweep

**Since.** With the core of f04d657a, none of 6,600 fresh seeds broke a promise. At the old rate about two would have. The full 100,000 were not run.

**A later sweep,** by a developer (a model).

| Seeds | Code | Broken |
|---|---|---|
| 13,000 from 4471930000 | d532ee2e | 65 |
| 14,000 from 5581930000 | with the fix of N2500 | 0 |
| 5,000 from 6681930000, 1,000 from 8881930000 and 6,000 from 9981930000 | also with that of N2501, and the stricter audit of N1950 | 0 |

Of the 65, 61 were [N2500](N2500-earlier-log-counted-again.md) and two [N2501](N2501-altered-retry-told-in-a-later-block.md), both the product's. Two are left. They were only read, and play on d532ee2e.

- 4471933240: a drop and a modification among seven copies, beside an overflow, are counted as three deeds. That is likely the product's.
- 4471942135: a replay beside an overflow gets no finding. Its block is `tap_overflow`, with one packet sent by policy. The replay likely passed the witness unlogged and was taken for the function's own, which the audit does not allow for.

Neither has a harmed block vouched for. The full 100,000 take ten hours of one core, and were not run.

**A full sweep,** by another developer (a model).

| Seeds | Code | Broken |
|---|---|---|
| 95,000 from 73100000000 | 518afbab | 7 |
| 35,000 from 74200000000 | 415bac47 | 2 |

None has a harmed block vouched for, or a finding on an untouched connection. One was [U3](U3-finding-range-ended-clean-block.md), and is mended. Those that only doubt too much are in [N1802](N1802-needless-doubt-in-a-sweep.md). The rest were read, and not traced to the end.

- 73100024990: a true drop is told once, but in a stray that is dated 4 s after it. Its block was in a log that the tagger lost.
- 73100047398: the chain's findings count one packet more than there were deeds. The audit blames the last finding, which is right. The tagger was killed, and the verifiers lost power twice.
- 74200001486: an injection gets no finding of its own, at the end of pauses of the tagger and a witness of 8 and 13 s. It fails on 518afbab too.

**Review of the audit,** by a second model. It is stricter: without a NAT, a harmed lookalike now excuses doubt only in its own connection. No pinned seed was removed.

**The last sweep,** by a developer (a model): 27,500 seeds from 82200000000, all on a060656f, in 24 minutes of six shared cores. The 100,000 did not fit. Seven broke the audit, and none had a harmed block vouched for or a finding on an untouched connection.
All but the last fail on 73ce32a2 too. Those six were not traced.

| Seed | What |
|---|---|
| 82200002993 | An injection gets no finding, 4 s after a witness's restart. |
| 82200009842 | A stray with a finding is dated 44 ms before a time up to which readers had been told that the chain was complete. |
| 82200012256 | A reroute gets no finding of its own, 16 ms after an altered copy in its connection. |
| 82200014031 | `no_evidence`, in a connection with many deeds among copies |
| 82200017762 | `identical_copies`, though no copy was harmed |
| 82200022943 | A drop gets no finding. |
| 82200026416 | A true finding is in the wrong block: [N3283](N3283-altered-retry-told-in-blocked-copys-block.md). |

One of 3,000 on earlier code failed too, 81100000812: an injection is excused 4 s after a power cut.

**Review of the tests,** by a second model. The last sweep's seeds were added to this open bug's expected failure and none was taken out, so it takes more to close it than before.

**The one wrong answer,** traced by a study (a model). In 82200009842 the wall clock had stepped back. A new owner took a stray from the checkpoint as dated by today's clock, and so told it before a time that readers had been given as complete. It now goes by the checkpoint's clock.

A developer (a model) then played all 15 seeds that are named above. Nine pass, some only because their stories have moved. Three doubt too much ([N1802](N1802-needless-doubt-in-a-sweep.md)). In three a deed has no finding of its own, and lies in a verdict of unknown contents ([N4300](N4300-deed-beside-overflow-only-doubted.md)).
All of 2,800 fresh seeds from 93100000000 passed. At the old rate that is likely anyway, so this closes the known seeds, and does not show that every fresh one passes.

**Test.** `Simulations.U13_Date*` failed without the fix in the study's run. `Simulations.U13_VouchForNoDeed*` holds the others to those two kinds of fault.
