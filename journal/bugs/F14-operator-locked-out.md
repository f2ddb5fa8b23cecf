# F14: Rotating the operator's token and then restoring locked the operator out for good

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** Every command failed with an unknown token.

**Cause.** The backup's hash came back, and the operator had replaced the file.

**Fix.** Gateways and ledger nodes remember the later hash (K68). If all their disks are lost too, `reset-operator-token` on a
ledger machine sets a new one, through a file that the node reads. That machine's owner has the authority's key, and so gains
nothing.

**Test.** `Recovery.RotatedTokensStayRotatedThroughTwoRestoresAndAGatewaysRestart`, and `LedgersAreRestored` for the reset. The
tester's script passes.

**Cost.** One new command.

**Since** [a restore founds a new incarnation](../incarnations.md), that code and its tests are gone. The case is now guarded by `Incarnations.ShareNoTokenOrKeyButTheOneThatSignsExports`.
