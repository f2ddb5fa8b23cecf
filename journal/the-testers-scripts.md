# The outside testers' scripts, run whole

Earlier testers (models) left 184 cases, each of which shows one fault. We ran them unchanged on 27175e74, once, and 159 passed. These did not.

| Cases | Why |
|---|---|
| 12 that restore: `restore_in_place_*`, `restore_after_ledger_replaced`, `restore_locks_operator_out`, `restore_keeps_expulsion`, `restore_reuses_block_name`, `restore_shows_other_tenants_verdicts`, `restore_strands_moved_tap`, `restore_uses_cut_off_copy`, `restore_on_one_machine --late`, `backup_during_replica_move` | Ended on purpose. They run `restore` on each ledger machine, and it is now run once. |
| 4 that move an inline tap: `old_machine_takes_tap_back`, both of `expel_misses_moved_tap`, `tap_misses_chains --moved` | Ended on purpose. An inline path never changes in place. |
| `new_key_among_copies` | It looks for the gap that a new key used to open. |
| `export_misses_last_blocks` | It wants exit 0 from `check-export` for an incomplete export, which now gives 3. |
| `cursor_file_skips_growth` | It parses the plain text of `incidents`, which was reworded. |
| `upgrade_bundle_wipes_ledgers` | Not run: it needs a build of 0.2.0. Its `--same-release` passed. |
| `tracking_bridge_v6` | It needs a new permission, which the script does not give. |
| `late_replay_behind_nat` | **Its demand is not met.** It wants a replay named as its connection entered. [F113](bugs/F113-late-replay-behind-nat.md) names what a link adds as it appeared there. |
| `nat_flush_accused`, `syn_proxy_accused`, `lookalike_hides_modification --kernel` | **Not met, and the last used to pass.** Each alters a packet inside a function with `may_drop`, in a kernel chain's [first 33 s](a-chains-first-seconds.md). The block is `unverifiable`, with no finding. The first two also need new permissions. |
