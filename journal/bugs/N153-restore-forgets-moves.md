# N153: After a restore, a machine that a tagger had left took it back, and honest packets read `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs, while it tried to break the fix of [F10](F10-old-machine-takes-tap-back.md).

**How it showed.** A tagger moved twice after a backup, and the backup was restored. The middle machine then restarted. In my run 11,488
honest packets read `inject`, and the machine that had the traffic was refused from then on. The first machine could not do this, since the
running tagger's new registration marked it as left.

**Cause.** The machines that a node had left were kept only in group 0's record of the node, which a restore takes back.

**Fix.** A node belongs to the machine whose certificate has the latest enrolment. `init` raises a server's enrolment when a node moves to it,
past the one that the node had. A move then saves a record that refuses the node's earlier enrolments. That record is a kind of expulsion, so every
node remembers it, refuses the old machine by it, and tells it to a restored cluster. A running process with a later enrolment than the recorded one
may always register, so the order in which nodes return does not matter.

| Also weighed | Why not |
|---|---|
| Have the moved node remember its past machines | The middle machine can register before that node is heard, and would mark it as left. |
| Order by enrolment, and remember nothing | The right machine wins in the end. But while it is down or cut off, an old one is read and gets the new keys. |
| Use the node's ordinary expulsion record | A move that was made again after a restore would outrank a removal that had yet to be told. |

**Test.** `tests/bugs/operator/restore_forgets_moves.py`; `Moves.NoMachineThatANodeLeftGetsItBackFromARestore`,
`Moves.AMoveThatIsRememberedFirstDoesNotUndoARemoval` and `SetupTest.EachMoveOfANodeRaisesItsEnrolment`. The script's `--bare`, in which the ledger
machines have lost their caches, passed before the fix too: it guards the other order of events.

**Cost.** Each node that has moved leaves one small record on every node. If a node moves to a server whose other nodes are not restarted, it
keeps its own connection to the ledgers until they are. A bundle that an earlier release made has no raised enrolment, so a move by one is not
remembered across a restore.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
