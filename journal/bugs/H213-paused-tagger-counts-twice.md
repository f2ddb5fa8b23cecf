# H213: If one of two taggers is paused for 5 s, its packets of that time get two verdicts each.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** promises.md, promise 2; failures.md, "Strays do not count the packets that may already have a verdict."
- **Seen:** verdicts on 13,737 packets, where 12,175 were sent.
- **Cause:** while the tagger is written off, its packets count as strays. When it is back, its late runs give them blocks too (`Recovery::work_on`, `give_run`).
- **Fix:** count no packets in the strays of a silent tagger until its log is known to be lost.

**Test.** `tests/finds/networks/paused_tagger_counts_twice.py`, which is expected to fail.
