# N2363: A restore takes a snapshot that was started once over a later backup, and drops an acknowledgement without a word.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** backup.md: "Each group goes on from the copy that holds all the verdicts and changes that the others do". `restore db1-store monday.cwb` exited 0 and took both groups from the snapshot. The acknowledgement of the tenant, and its note, were gone.
It takes a group that saved no verdict between the two copies. It showed in 2 of 2 runs, and the control passed once. It is what is left of H501.

**Cause.** Acknowledgements are in no list that `list_ends` compares. [Whose state](../whose-state.md) says so, but the manual and the entry of H501 do not.

**What closed it.** Each verdict group lists the ids of its last 1,000 acknowledgements, and a restore compares that list like the others. Those that 0.5.0 saved have no ids, so copies that differ only in those still go by Raft's order.

**Test.** `Copies.N2363_*`. We saw it fail without the fix. The tester's script passes.
