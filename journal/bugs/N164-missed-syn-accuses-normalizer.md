# N164: a SYN that a kernel witness missed got a normalizer accused for the rest of that connection

Status: fixed

**Found by.** A developer (a model), from reading, and a tester (a model) on the real programs.

**How it showed.** A client used its port again while the witness's ring was full. The function chose a new sequence offset, and every later packet read
as tampering.

**Cause.** Only a SYN that the witness saw let an offset change.

**Fix.** Each missed packet may have been a SYN. So for each, two directions that have been silent since may change their offsets once. The packet that
does so is of unknown contents.

**Test.** `Misses.ASynAmongThemMayHaveChangedOneConnectionsOffsets`. The tester's script passes, once it expects `tap_overflow` for the full ring.

**Cost.** After a miss, a function that shifts an idle connection's numbers gets an incident and no finding.
