# N1037: a restore's loss is untold if the chain's VNI was used again

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** After a backup a chain was added, showed a tampering, and was removed. Another tenant took its VNI. After the restore, the first tenant's incidents were empty, with no `lost`.

**Cause.** Nodes remembered one chain for each VNI. They kept an earlier one only if a restore had brought it back. So nobody could say whose the lost chain was.

**Fix.** Taps and gateways remember every chain whose VNI another has taken. Past 4,000 they forget the oldest that no restore brought back, which a backup is likeliest to hold.

**Test.** `tests/bugs/clients/restore_hides_loss_after_vni_reuse.py`.

**Cost.** Up to 4,000 more records in a node's cache. A loss is still untold if every node that knew the chain has since seen 4,000 newer ones lose their VNIs.

**Since then.** [Inline paths no longer change](../fixed-paths.md), and a VNI stays with its tenant. The script, which did one of those, went with that code.
