# N1390: a witness returns with a disk from before its VNI was used again, and its loop reads as `inject`

Status: open
Class: WRONG

**Found by.** A reviewer (a model), who asked what still guards [N913](N913-old-disk-after-a-reorder.md) now that its script is gone.

**How it showed.** A chain was removed, and added again on its VNI with its two functions swapped, as the manual advises where the VNI cannot change. A witness then
restarted with an older disk. Nobody tampered.

| The witness is | Packets told as `inject` | On 207f277 |
|---|---|---|
| cut off for 2 s | 1,879 | 969 |
| in touch | 7, 10, 10 and 21 | 0 |
| on its own disk | 0 | not run |

Each figure is one run. Promise 4 says that lost state never reads as tampering.

**Cause.** A packet carries only its VNI, so the witness forwards the new chain's packets by the old chain's path until it hears. [fixed-paths.md](../fixed-paths.md)
accepts that, but deleted both things that softened it: the excuse for a witness with no log of the chain ([N912](N912-insertion-behind-unheard-witness.md)), which never
covered a chain that was added again, and a restarted tap's wait for the cluster ([N914](N914-old-disk-crosses-tenants.md)).

**What was tried.** Nothing yet. Either a VNI is used again only for the same inline path, or a chain on such a VNI has N912's excuse, at N912's cost.

**Test.** `tests/bugs/verdicts/old_disk_after_vni_reuse_accuses.py`, which is expected to fail. With `--in-touch` it depends on a race, so CI does not run that.
