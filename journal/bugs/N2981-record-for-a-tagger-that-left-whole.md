# N2981: A tagger that was stopped just after it had been taken away left a record of lost blocks, in a time that had been called complete

Status: fixed
Class: WRONG

**Found by.** A developer (a model), who reran a tester's history check to trace its 29 stale claims. The rerun had 47, of which this made 33.

**How it showed.** One of two taggers was taken away, and paused 1.5 s later. Four seconds after that came an open-ended `settings_changed` record for 9 s
that readers had been told were complete.

**Cause.** A tagger is forgotten some seconds after it has left. Its log got a closing record if it was silent by then, though that log had been read to its end.

**Fix.** What counts is whether it was silent when it left.

**Cost.** None.

**Test.** `Taggers.N2981_OneThatIsStoppedAfterItLeftCostsNoRecord`.

**The other 14** were blocks of a paused tagger that had a sibling. The chain read as current while their verdicts were up to 3.4 s overdue, under a `tap_blind` stray for that time
which came first. That is [U32](U32-verdicts-wait-for-a-spare-or-a-tagger.md). The tester's 29 were on the same chain, and the one that it printed was of the same pause. Its record is gone.
