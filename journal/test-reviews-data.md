# Review of the tests that b1305d8c changed

By a tester (a model) who wrote none of them. The changes were read, and not run.

| Test | Judgement |
|---|---|
| `RocksStoreTest.LosesNothingOnAFullDisk` | Accepted. It assumed a large buffer in two places. It now fills the disk for certain, and keeps each assertion. |
| `IncrementalBackup` tests | Accepted. They call `choose()` as `restore` does, and now fail on a doubt too. |
| `expired_server_returns_before_gateway.py --expelled` | Accepted. It relied on H507. It now checks both that there is no bundle and that the cluster refuses one. |
| `renewal_overwrites_bundle.py`, `restore_gives_points_to_former_tenant.py` | Accepted. Each only gains a case. |

Some entries say `fixed` while a part is left: H609, and by reading H603 and H604 (N2360), H501 (N2363), and H1112 (N2364).
