# N1390: a witness returns with a disk from before its VNI was used again, and its loop reads as `inject`

Status: fixed
Class: WRONG

**Found by.** A reviewer (a model), who asked what still guards [N913](N913-old-disk-after-a-reorder.md) now that its script is gone.

**How it showed.** A chain was removed, and added again on its VNI with its two functions swapped, as the manual advised where the VNI cannot change. A witness then
restarted with an older disk. Nobody tampered.

| The witness is | Packets told as `inject` | On 207f277 |
|---|---|---|
| cut off for 2 s | 1,879 | 969 |
| in touch | 7, 10, 10 and 21 | 0 |
| on its own disk | 0 | not run |

Each figure is one run. Promise 4 says that lost state never reads as tampering.

**Cause.** A packet carries only its VNI, so the witness forwards the new chain's packets by the old chain's path until it hears. [fixed-paths.md](../fixed-paths.md)
accepted that, but deleted both things that softened it: the excuse for a witness with no log of the chain ([N912](N912-insertion-behind-unheard-witness.md)), which never
covered a chain that was added again, and a restarted tap's wait for the cluster ([N914](N914-old-disk-crosses-tenants.md)).

**Fix.** A VNI is used inline again only through the same taps and functions. The other way was to give such a chain N912's excuse, at N912's cost.

**Test.** `tests/bugs/verdicts/old_disk_after_vni_reuse_accuses.py`, also with `--in-touch`, and `Commands.N1390_*`.
