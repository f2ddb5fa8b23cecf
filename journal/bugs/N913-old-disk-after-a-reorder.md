# N913: a witness returns with a disk from before a reorder, and its loop reads as `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** Two functions had changed places. A witness restarted with an older disk and sent to the one that now sent to it. Up to 1,665 packets read `inject`.

**Cause.** As in [N912](N912-insertion-behind-unheard-witness.md), but the witness was further down than the accused link.

**Fix.** N912's rule holds for a witness anywhere in the chain. With the cluster in touch there is no loop any more ([N914](N914-old-disk-crosses-tenants.md)). A witness that is cut off still sends packets round until it hears, for the reason in [N915](N915-old-disk-cut-off-crosses-tenants.md), but nothing is accused.

**Test.** `tests/bugs/verdicts/old_disk_after_reorder_accuses.py`, also with `--in-touch`.

**Cost.** See N912.

**Since then.** [Inline paths no longer change](../fixed-paths.md), and that test went. A VNI that is used again still had the fault: [N1390](N1390-old-disk-after-vni-reuse-accuses.md).
