# N2101: An injection just after one of two taggers dies is put in that tagger's open block, and is not told until it is back.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in the simulator, once the fix of N2006 let more injections into blocks.

**How it showed.** Of five injections into the way forward, while the tagger of the way back was dead, four were told.

**Cause.** A finding with no packet goes to a tagger that had a block open at its time. A dead tagger's blocks never close, and were passed over only once they were 3 s old.

**Fix.** A tagger that is written off gets no such finding.

**Test.** `WayBack.H206_*`.
