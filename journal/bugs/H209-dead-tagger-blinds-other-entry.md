# H209: While one of two taggers is dead, no block of the healthy entry is clean either.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** with one of two taggers dead and its entry still in use, 0 of the healthy entry's 3,323 packets are clean or intact.

**Cause.** Each packet of the dead entry is an excused extra, and doubted whichever block was open.

**Fix.** What another tagger's gap excuses doubts no pool. It still doubts a block of its own connection, and has its stray.

**Test.** `Taggers.H209_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
