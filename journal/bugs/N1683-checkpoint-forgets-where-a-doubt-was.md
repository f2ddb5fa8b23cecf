# N1683: a checkpoint summed the records of several taps under one tap's name

Status: fixed

Class: WRONG

**Found by.** A developer (a model), with `bench overload`, as `block_skipped`.

**Cause.** Past 16 waiting strays, a checkpoint summed all doubts in one. After a skipped backlog, 3.5 s in which the tagger had logged nothing were told as an overflow at the DPI.

**Fix.** Doubts are summed for each reason and place.

**Test.** `Strays.N1683_ACheckpointKeepsThePlaceOfEveryDoubt`.
