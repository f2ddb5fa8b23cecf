# N3360: After the ledger's clock has stepped forward, a search of dates in an earlier outage misses verdicts whose tagger's clock was wrong.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), from reading the fix of [U20](U20-search-date-misses-verdicts-tagger.md), and then on the real programs of 8ab716aa.

**How it showed.** api.md: "a search by dates finds a block if either that clock or the tagger's was right". The tagger's clock is an hour slow, and the ledger's is right. A packet is altered while the ledger's machine reboots.
A search of its date gives the verdict. The ledger's clock then steps 15 s forward, and the same search is empty and current (2 runs of 2). With no step it still gives the verdict (1 run). It is a regression: so does 73ce32a2 (1 run).

**Cause.** `Calendar::times_of` places dates that were skipped at their outage only if no time was dated in the period. The second date that U20's fix gives to earlier times now is, so the outage is left out.

**Test.** `tests/bugs/clients/later_step_hides_an_outage.py`.

**Fix.** The corrected dates only widen what the search gave without them. The same script is now marked as fixed.

The tester ran it ten times with the fix, on two busy cores, and all passed.
