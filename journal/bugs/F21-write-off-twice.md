# F21: A second `write-off` overwrote the first, and both exited 0

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** Two commands within a second, and the groups got no leaders.

**Cause.** Both wrote one file, which the node reads once a second.

**Fix.** Each address has its own file. A node whose disk is full leaves them until its replicas run.

**Test.** `SetupTest.ASecondWriteOffLeavesTheFirst`. The tester's script passes.

**Cost.** None.
