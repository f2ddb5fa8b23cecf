# The outside testers' older scripts

Earlier testers (models) left 184 cases, each of which shows one fault. We ran them unchanged on 27175e74, once, and 159 passed. This entry accounts for the other 25.
`upgrade_bundle_wipes_ledgers` was not run, since it needs a build of 0.2.0. Its `--same-release` passed.

**None of their bugs is back.** A model that wrote none of the product changed a copy of 21 cases as the tables say, and ran each on d532ee2e. All passed, in one run each.
Four needed a second change first, for a rule that the first had missed. It also ran the unit tests that are named here, but took no fix out to see one fail.

## Restores

These ran `restore` on each ledger machine. The copies run it once, and give every machine its new bundle.

| Case | Bug | Other changes | Result | Its test in the project |
|---|---|---|---|---|
| `restore_uses_cut_off_copy` | [F3](bugs/F3-cut-off-copy.md) |  | 60,000 of 60,000 verdicts | `RestoreTest.ABackupCountsOnlyWithAWholeLastCopyOfEachGroup` |
| `restore_in_place_drops_shown` | [F4](bugs/F4-in-place-drops-shown.md) | It names the five stores. | Nothing lost in 6 stops | `test_stores_restore_all_that_was_shown_though_one_is_old` in `tests/setup/recovery_check.py` |
| `restore_in_place_by_clock` | [F108](bugs/F108-oldest-copy-wins.md) | Only one clock takes part now. The old store is named first, and its files are dated tomorrow. | Nothing lost | The same |
| `restore_on_one_machine --late` | [F5](bugs/F5-restore-on-one-machine.md) | Groups now wait for the fifth machine. It joins 10 s late, and later is given its bundle and `restore` again. | Nothing lost | `tests/bugs/operator/restore_overrules_running_members.py` |
| `restore_shows_other_tenants_verdicts` | [F6](bugs/F6-id-given-again.md) | It accepts `degraded`, since `status` names the lost chain. | None of the other tenant's verdicts | `Restores.GiveNoIdAgainThatOnlyAVerdictGroupHas` |
| `backup_during_replica_move` | [F12](bugs/F12-backup-across-a-move.md) |  | Healthy | `Incarnations.HaveTheNodesOfTheSettingsAndTheTapsThatChainsName` |
| `restore_keeps_expulsion` | [F13](bugs/F13-who-is-expelled.md) | The expelled server gets no bundle. | Healthy after `server admit` | `Incarnations.KeepOutWhoeverTheBackupHadExpelled` |
| `restore_after_ledger_replaced` | [F13](bugs/F13-who-is-expelled.md) |  | Healthy | `tests/bugs/operator/restore_with_newer_member.py` |
| `restore_locks_operator_out` | [F14](bugs/F14-operator-locked-out.md) |  | The commands work. | `Incarnations.ShareNoTokenOrKeyButTheOneThatSignsExports` |
| `restore_reuses_block_name` | [F15](bugs/F15-block-name-again.md) |  | No second verdict for 16 blocks | `tests/lab/cluster_sim/restore_test.cc` |

## The others that were run

| Case | Bug | Why it failed, and the change | Result | Its test in the project |
|---|---|---|---|---|
| `tap_misses_chains --moved` | [F7](bugs/F7-tap-misses-chains.md) | An inline path cannot change, so it changes `mac_bits`. It accepts that `chain apply` names the dead exit. | The first and last of 4,000 chains are clean. | `Agent.ATapWithAnEmptyDiskGetsEveryPageAfterChangesThatDidNotConcernIt` |
| `expel_misses_moved_tap`, and with `--alone` | [F33](bugs/F33-expel-misses-moved-tap.md) | An inline tap cannot move, so its chain is in the kernel. | The old disk lacks the live key. | `Moves.TheMachineThatATapLeavesKeepsNoLiveKeyAndCanBeExpelled` |
| `incident_reads_topple_ledger` | [F36](bugs/F36-incident-reads-topple-ledger.md) | Unchanged, with all 40,000 chains. Why its harness once broke is not known. | No election; 200 of 200 reads current | `IncidentsOfManyChains.*` |
| `lookalike_hides_modification --kernel` | [F45](bugs/F45-lookalike-hides-modification.md) | It tampered in a kernel chain's [first 33 s](a-chains-first-seconds.md), and now waits 36 s. | 3 of 3 found and rightly named | `Lookalikes.AForgeryIsNotNamedAfterAStrangersBlockedPacket` |
| `new_key_among_copies` | [F57](bugs/F57-new-key-among-copies.md) | It looked for the gap that a new key used to open, and now for new logs. | No finding | `Keepalives.ALoneOneMayEndWithCopiesToSpareAfterANewKey`, `OvertakeNothingJustAfterANewKey` |
| `export_misses_last_blocks` | [F87](bugs/F87-export-misses-last-blocks.md) | `check-export` now exits 3 for an incomplete export, so it waits for 0. | 0 of 12 lack a verdict. | `Claims.AnExportIsNotWholeWhileABlockOfItsPeriodMayBeOpen` |
| `cursor_file_skips_growth` | [F93](bugs/F93-followers-mislead.md) | The text that it parses was reworded. | 1,509 of 1,509 told | `test_a_cursor_is_saved_only_past_what_was_printed` in `tests/cli/commands_claims_check.py` |
| `tracking_bridge_v6` | [G38](bugs/G38-ordinary-equipment-accused.md) | It needs `new_fragment_ids`. | Only the real deed is found. | `Equipment.ALinkMayGiveFragmentsNewIdsOnlyIfTheChainSaysSo` |
| `nat_flush_accused` | [G38](bugs/G38-ordinary-equipment-accused.md) | It needs the program `conntrack`, `flush` and the same wait. | The same, though a tenth of the packets were `tap_overflow`, on shared cores | `Equipment.OnlyWithFlushMayALiveConnectionGetAnotherBackend` |
| `syn_proxy_accused` | [G38](bugs/G38-ordinary-equipment-accused.md) | It needs `send handshake` and the same wait. | Only the real deed is found. | `tests/pilot/scenarios/equipment.sh` |

The wait shows only that the old bugs are still fixed. With none, F45's three altered packets get `unverifiable` blocks and no finding. That is [F58](bugs/F58-new-key-during-pause.md).

## Not adapted

| Case | Bug | Why | Its test in the project |
|---|---|---|---|
| `restore_in_place_killed` | [F108](bugs/F108-oldest-copy-wins.md) | `restore` now only reads the stores, so no half of them can be restored. | `RestoreTest.OneThatWasKilledAmongItsRenamesIsFinishedByTheNextSetUp` |
| `old_machine_takes_tap_back` | [F10](bugs/F10-old-machine-takes-tap-back.md) | It moves an inline tap. The project's form of it was run, and passed. | `tests/bugs/operator/old_machine_takes_tap_back.py` |
| `restore_strands_moved_tap` | [F11](bugs/F11-restore-strands-moved-tap.md) | It moves an inline tap with a live chain, which is refused. | `Incarnations.SendPacketsToWhereTheSettingsHaveATap` |
| `late_replay_behind_nat` | [F113](bugs/F113-late-replay-behind-nat.md) | **Its demand is not met.** It wants a replay named as its connection entered. All six were told, and named as they appeared on the link. The rule was changed to that, so the name no longer depends on the delay. | `BehindANat.F113_*` |
