# Reviews of changed tests: floods and packets

By a tester (a model) that wrote none of the changes, from reading.

| Test | Change | Judgement |
|---|---|---|
| `LightChains.Open_K59_CountTowardTheLimitTogether` | Two more expectations | Stricter. |
| `BalanceTest`'s fixture, and `H402_RuntsExcuseNothingOnABusyLink` | The queue's answer has a count too | As strict. It is the sample's own count in every old test. |
| `TrainTest`'s fixture | A new helper | No old test uses it. |
| The scripts of H901, H902, H904 and H906 | Deleted, for `Junk.*`, `WatcherTest.H904_*` and `Logs.H906_*` | They were expected to fail, so no passing check is lost. But they were not wrong, and nothing now checks those four fixes on the real programs. |
