# H213: If one of two taggers is paused for 5 s, its packets of that time get two verdicts each.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** verdicts on 13,737 packets, where 12,175 were sent.

**Cause.** While the tagger was written off its packets were counted as strays. Its late runs then gave them blocks.

**Fix.** The strays of a written-off tagger count no packets, since it may yet give their blocks.

**Cost.** If that tagger is dead, its packets are counted nowhere. The strays still cover the time.

**Test.** `Taggers.H213_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
