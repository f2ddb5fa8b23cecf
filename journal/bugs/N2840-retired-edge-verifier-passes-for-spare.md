# N2840: If an edge server's taps were removed under an earlier release, its verifier is still given other servers' chains and keys.

Status: fixed

Class: SECURITY

**Found by** a tester (a model), at 518afbab.

**How it showed.** An operator retires an edge server, and drains and removes its taps before its verifier, or moves the taps to another machine.
Another server's verifier and the spare then die. Their chain goes to the old edge server, which calls its blocks clean and so has its key.
The chain went there in 4 of 4 runs, two of each way, and in neither control. By the code it is an heir like any spare, so the real spares need not be down.

**Promise.** [Operations](../../docs/reference/operations.md#where-chains-go): "A chain's key goes to no other edge server, so with no spare up the chain waits for its own verifier."
Only [placement](../../src/control/README.md) says that any server with no taps is a spare's. Neither the runbook nor the command warns of it.

**Cause.** `ClusterState::is_spare` goes by the taps that are registered now. `check_no_false_spare` stops a verifier whose certificate lists taps only when it first joins.
Here the certificate lists them still.

**The earlier test.** `tests/finds/ledger/retired_edge_verifier_passes_for_spare.py`, also with `--move`.

**Fix.** When a tap leaves a server, that server's verifiers are marked, and a server with a marked verifier is still an edge. Going by the certificate would not do, since a renewal drops the nodes that have left.
A verifier that had lost its taps under an earlier release is not marked.

**The earlier test.** `Claims.N2840_*`, which we saw fail without the fix. The tester's script passed both ways, and is gone.

**Reopened** by a second model, from reading. The fix marks a verifier only as a tap leaves, so an upgraded cluster keeps the bug for servers that were retired before. Promise 10 has no such exception. The upgrade could mark each verifier that it cannot show to be a spare. No test shows what is left.
It was found as: "Once an edge server's taps are removed or moved, its verifier is given other servers' chains and keys."

**What closed it again.** The upgrade marks each verifier on a server from which a tap has moved. Of a removed tap an earlier release kept only the name, so nothing in the cluster tells its server from a spare's.
Marking every verifier with no taps would take all real spares away. So the changelog has a step: remove such a verifier too.

**Test.** `Upgrade.N2840_*`, which we saw fail without the fix.

**Reopened** by a second model, from reading. Moved taps are mended, and the test asserts what it was expected to fail. Removed taps are left, which is the tester's first case, and a line in the changelog is no fix.
It is no limit either, since the cluster knows that some tap was removed. It could then give no chain to a verifier that has no taps and is on no ledger's machine, and name it in `status`, until the operator says that it is a spare. No test shows what is left.

**Test of what is left.** `Upgrade.Open_N2840_*`, which is expected to fail. The fix needs a new command for the operator, and was not built.

**What closed it.** If a cluster that an earlier release may have run has any removed node, the upgrade marks every verifier with neither taps nor a ledger node beside it, and logs its name. No new command is needed: the operator removes a true spare, and adds another.
A cluster that 0.6.0 founded marked its verifiers itself, and has few revisions, so it keeps its spares. The cost is that other clusters have only their ledger machines' spares until then. `status` says when none is left.
The first releases' `node remove` left no record at all, so a tap that one of those removed is still unknown. They gave every server every key.

**Test.** The same one, which was expected to fail, and `Upgrade.N2840_KeepsASpareIfNoNodeWasRemoved`.
