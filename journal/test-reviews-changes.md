# A review of the tests that 578ed7e3 and 0a58fc14 changed

A model that wrote none of the fixes read these changes, and ran none of the tests. It did not read the changes to `lab/rig`, or 578ed7e3's other tests.

| Test | Judgement |
|---|---|
| `Networks.InstancesKeepTheirNumbersAndTheChainItsVersion` | Accepted. A number cannot be reused while its log is unread. This test no longer shows that one is ever reused. |
| `Changes.G10_*`, `RetiredLogTest` | Accepted. They are stricter. |
| `CutOff.N1261_NothingIsAccused*` | Accepted. Its drops came before the change, so they must be told, as `H310_*` now asks. The new one has them after it. |
| `LostLogs.AnOpenEndedRecordCoversAFirstLog*`, `LostBlocks` | Accepted. A new key loses no log now, and `H101_*` asks that. |
| `Checkpoint.ALaterFormatIsRefusedByName`, `RecoveryTest`, `Place` | Accepted. They follow the new format. |
