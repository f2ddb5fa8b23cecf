# N1682: the checker wanted a stray of a reader that was behind

Status: fixed

Class: TEST

**Found by.** A developer (a model), in [starved runs](../starved-runs.md).

**Cause.** The lab held a packet for 28 s and then altered it, near the end of a run whose reader was never current again. Its block had long had its verdict, so the checker took the finding to be due.

**Fix.** A deed on a packet that was held above is due when an injection would be.

**Test.** `CheckerTest.N1682_WantsADeedOnAHeldPacketToldOnceTheReaderIsCurrent`.
