# N3240: After a restore, the verifier of an edge server that has lost its taps is given other servers' chains and keys.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** An edge server's taps are drained and removed, and its verifier stays. The cluster is backed up and restored. Another server's verifier and the spare then die, and their chain goes to the old edge server (2 runs of 2).
Without the restore the chain waits (2 runs). 518afbab has it too.

**Promise.** [Operations](../../docs/reference/operations.md#where-chains-go): "A chain's key goes to no other edge server", and "A verifier does not become a spare by losing its server's taps".

**Cause.** `replace_nodes` makes every node's record anew from the settings, so `had_taps_beside`, the mark of [N2840](N2840-retired-edge-verifier-passes-for-spare.md)'s fix, is lost.
By reading, so is the mark of a server whose taps are left out of the restore's settings.

**Test.** `tests/bugs/operator/restore_makes_edge_a_spare.py`.

**Fix.** A restore marks each verifier whose server was an edge in the backup. The same script is now marked as fixed.
