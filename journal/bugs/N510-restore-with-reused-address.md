# N510: a restore left the cluster stuck if a new ledger node had a former one's address

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** After the backup a ledger node was removed, and another joined at its address. Once restored, that one won elections but was refused by the cluster. Verdicts stopped.

**Cause.** Replicas are known by address, so it got the old node's. The restored group 0 had the address under the old name.

**Fix.** A ledger node that registers at the address of one that has not been heard since the restore takes its place in every group, and the old one is removed again.
Giving it no replicas would not do: it would still be at a voter's address, and never be let in.

**Test.** `tests/bugs/operator/restore_with_reused_address_sticks.py`, with and without `--expel`.

**Cost.** Every key is rotated once more.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
