# N1244: a chain was called complete 0.24 s past a block that had no verdict yet

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 1 of 16,000 seeds, 355176027005415. The block's verdict came later, as `no_evidence`.

**Cause.** The tagger no longer had the run. `Assembler::oldest_last` counted an open pool only if packets were found for it, so one whose run was lost did not hold the time back.

**Fix.** It counts such a pool too.

**Test.** `Judging.N1244_*`. The pinned seeds no longer played the bug ([K106](K106-samples-pass.md)).
