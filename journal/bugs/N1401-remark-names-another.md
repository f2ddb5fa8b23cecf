# N1401: a finding on a link named a connection that nobody had touched

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in the simulator: seed 3664325871008613.

**Cause.** A witness remarks which connection an extra packet of its function seems to be of. That remark was then applied to every packet of that connection at its point, also one that the next link lost.

**Fix.** It serves only findings at that function.

**Test.** `Excuses.N1401_*`. The pinned seeds no longer played the bug ([K106](K106-samples-pass.md)).
