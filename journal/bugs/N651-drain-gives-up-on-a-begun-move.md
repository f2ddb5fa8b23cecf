# N651: `node drain` gave up on a tap whose chain was removed, or had begun to move

Status: fixed

**Found by.** A tester (a model), on the real programs. It is what N621 left.

**How it showed.** After `chain remove`, or while a move waited for its new tap, `node drain --wait 50s` exited 1 at once, and told the operator to move or remove the chain.

**Cause.** A tap counted as leaving only in one step of a move.

**Fix.** It is leaving if the chain is removed, or if what the operator last asked for does not have it.

**Test.** `tests/bugs/operator/drain_gives_up_on_begun_move_or_removal.py`, with and without `--move`.

**Cost.** None.
