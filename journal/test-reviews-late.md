# Review of the remaining tests that changed from 2904ccd1 to 1618fe4e

A reviewer (a model) that wrote none of them read the changes to existing files of `lab`, and each hunk that removes a line from `tests`. It ran nothing.
It did not compare the deleted scripts of `tests/finds` with the tests that replace them.

## Still looser than before

**`check_trouble` in `lab/netns/watched.sh`.** The count of unlogged packets now starts just before the pings, as [the first review](test-reviews-packets.md) asked, so the transfer is out of it.
But it ends only after `is_whole_after`, which sends 400 more packets at each try. A tagger that goes on shedding through two tries meets the bound of 600 with those alone.
The count should end with the pings. Where no record of the tagger's touches their time, the test is as strict as it was.

## Accepted

| Test | Why |
|---|---|
| `NetworkRig` counts a sequel as told | The manual makes a sequel a finding, so the old count was wrong. Each deed has its own connection, and the sequel must match that, its kind and its place. The checks for false findings and untold deeds are the same. The ratios of the three older `NetworkFaults` tests do get easier by those deeds. |
| `CutOff.N1261_*` | The old test demanded silence on 500 drops from before the change, which is H310. `CutOff.H310_*` keeps that timing and demands them all. With the change first, the old assertions stand. All three use `normalize`, so none tries a permission that keeps the core. |
| `Staging.N2026_N2027_*` | The old test demanded the instant retirement that lost the last verdicts. The new one demands that the exit and verifier keep the trial, that it retires within 20 s, and all the rest. |
| `removed_function_reads_as_reroute.py` | The command now waits for the taps, so the old script would have unwired too late to test anything. The second now runs from when `chain list` shows the change, and the verdicts are checked as before. It no longer demands an exit status. |
| `HarmTest.H1001_H1002_*` | A saturated CPU could be the first reason. The wait and the assertion trade places, and both must still hold. |
| `WatcherTest.Open_F80_*` | It is the same with tcx. Without, it runs where it was skipped. |
| The fixtures of `GatesTest`, `SlowCpuGatesTest`, `PortGatesTest` and `BalanceTest` | Code moved, and no assertion was lost. |
| The kernel's tests have CPUs and a pass of their own | A tagger rightly holds nothing on a CPU that another test floods. No limit changed, but they no longer meet that chance load. |
| `Firewall.RefusesAnotherChainsStateAndAnotherFormat` | A core now goes on across `may_drop` (H308). Two refusals replace the one. |
| `Oracle.AgreesOnSmallLogsOfOneHop` | Stricter: it fails on a silence that it only counted. Its exception for `may_send` is the open U9. |
| The rig's audit and matcher, and `AuditedKeepalive.N1801_*` | Stricter: each excuse is narrower. |
| The rigs and `PlayedChain` give the verifier earlier settings | They do what group 0 now does. |
| `tests/released`, `random_holds.py`, `random_lookalikes.py` | They gain cases and keep their checks. |
| `mutants.py`, `lab/failover`, `lab/fleet`, and the fixtures of the operator's API, reports, diagnosis, restores and the network | They follow the code. |

## A weak mark

With `# Shows: by timing`, `expect.sh` skips an open bug's script if the bug stays away, and also if its harness fails. No older script got the mark, and it does nothing for a fixed bug.
But 42 scripts have it, `quick_start_fails_when_pasted.py` among them, and CI would not notice if their harnesses broke.
