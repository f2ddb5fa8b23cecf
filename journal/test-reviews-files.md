# Reviews of tests changed with the fixes for capture files

A tester (a model) read these changes of 1ff360d4 and f7eb1e43.

| Test | Judgement |
|---|---|
| `Permissions.HoldForAWholeConnectionInBothDirections` | Accepted. The old test allowed a reply whose acknowledgement was not shifted back, which is H821. The new one keeps its three checks and refuses that reply. |
| `manifest_time_hangs_verify.py` | Accepted. Only its marks changed. |

Two entries say `fixed` while a part is left: H817 (see N2420) and H826 (see N2423).
