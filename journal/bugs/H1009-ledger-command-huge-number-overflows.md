# H1009: A ledger command with a huge number overflows a signed time, as the fuzzer shows.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), with the fuzzer on 27175e74. What follows is from its report, and is not our own run.

Target `ledger`, within its first three minutes: src/base/restore_stamp.h:14, `time_of_stamp`, "signed integer overflow: 14632300742443007 * 1000". The input is in checker/ledger_overflow.hex (`xxd -r -p`).
From reading, a claim's assignment that leaps is taken for a restore's stamp with no upper bound. A second run of 14 minutes did not meet it. Fix: refuse stamps of 2^53 or more.

**Cause.** A claim's assignment was taken for a stamp, however large.

**Fix.** The machine refuses one of 2^53 or more.

**Test.** `Restored.H1009_*`, with the fuzzer's number. We did not rerun the fuzzer.
