# N1402: a lapse that was placed by a rough clock excused the wrong time

Status: fixed

Class: WRONG

**Found by.** A developer (a model), with `simulate --small-logs --seed 2732140736003779`, which accused an honest chain.

**Cause.** A lapse kept the offset of the moment at which it came, but got the error of the moment at which its chain read it. A better round trip had shrunk that meanwhile.

**Fix.** It keeps the error with the offset.

**Test.** `LapseHistory.N1402_KeepsTheErrorOfEachOffsetThroughAMerge`.
