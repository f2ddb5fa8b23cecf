# N1221: where a deed meets a second event among copies or beside a gap, it may get no finding of its own, or one in another copy's block

Status: fixed
Class: WRONG

**Found by.** A developer (a model), when the old tests were run on the verifier that decides by counts. 207f277 passes them.

**How it showed.** The plain reference objects to 22 of some 25,000 sampled histories of two or three events, and to none of one event. In 12 a deed has no finding of its own, in 8 a finding is in the block of
another copy, in one its true kind is not listed, and in one a killed copy reads `no_evidence`. None of the objections is to a `clean` block or to an honest chain's finding.

**Cause.** Six were read. Two were a deed at a function whose witness had missed a packet: the gap's count excused the deed, and the blocks read `tap_overflow`. The others were two deeds on copies of one packet, whose
counts also fit another story. The reference judges by what happened, so some objections may be beyond any verifier. That is not proven.

`simulate --small-logs --seed 2459511067000368` fails likewise. One copy was replayed before a function and one was sent around it, which gives just the counts of one injection after it.

**Fix.** [naming-deeds.md](../naming-deeds.md). All 22 were the verifier's.

**Test.** `OneHistory.N1221_EachDeedAmongCopiesOrGapsIsToldInItsOwnBlock`.
