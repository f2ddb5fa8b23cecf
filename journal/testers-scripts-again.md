# The first testers' scripts, run again

A developer (a model) ran the 182 scripts of the testers of 27175e74 on the programs of f1f4fb41, four or five at a time on five busy cores. 169 passed, and 175 with `--control`.
We read the last lines of the others, and reran none.

| Script | With its trigger | Control | Why |
|---|---|---|---|
| `acknowledged_pages_again` | Stands | Stands | Its incident grows tenfold, so the acknowledgement lapses and is pushed, as the manual now says. |
| `quick_start_fails_when_pasted` | Stands | Passes | It pastes the manual's former lines (H1005). |
| `blocked_flood_sheds_neighbour` | Stands | Stands | H908 is open. Its cores were too busy even for the control. |
| `one_burst_sheds_chain_for_good` | Broke | Broke | Its cores could not watch the steady load. H907 is open. |
| `brief_tagger_gets_no_verdicts`, `old_gateway_takes_destinations` | Broke | Pass | They expect exit 0 while a node has not heard of a change. |
| `old_gateway_skips_chain_rules`, `old_tap_ignores_select` | Broke | The first broke | They expect a healthy cluster of two releases, whose nodes no longer talk. |
| `new_gateway_finds_nothing_in_old_ledger` | Passes | Broke | Probably the same. |
| `incremental_backup_has_a_hole` | Broke | Broke | Its timing assumes that a window is dated by when it closes, as before N2841. |
| `reserve_takes_cluster_down` | Broke | Passes | Its disks did not fill. |
| `refilled_store_forgets_incarnation` | Broke | Passes | It found no table file to delete. |
| `own_backup_refused_after_old_stores` | Broke | Passes | It needs a still older build, which we lacked. |
| `udev_makes_tagger_drop_packets` | Broke | Broke | Its emulated machine printed no result. `make test-package` covers that, and passed at afb481ec. |

A script that broke shows nothing either way.

## Again, for 0.7.0

A developer (a model) ran those scripts and the later testers' on the programs of ebd9b0e1, once and with their triggers, each in namespaces of its own.
Six ran at a time on six cores, and the ten that flood one at a time. The machine's load was 10 to 180. Of 215 scripts, 190 passed, 11 did not, and 14 were not run. **None showed a wrong answer.**

| Script | Why it did not pass | With the script mended |
|---|---|---|
| `interrupted_link_list_loses_packets` | A small new fault, [N7350](bugs/N7350-vanished-veth-counts-as-ring.md). No packet was lost. | With the product mended, 6 runs of 6 pass. |
| `interrupted_apply_loses_tokens` | It deals VNIs to 50 tenants in turn, and an inline tap now keeps only 500 runs of them apart. | Passes with each tenant's VNIs together. |
| `brief_tagger_gets_no_verdicts` | `chain apply` now waits for a paused witness, and then says that it has not heard. | Passes if the script does not wait for it. |
| `refilled_store_forgets_incarnation` | A new store has no table to delete. | With a restart added, one run passed, and one never saw the disk fill. |
| `tenant_frames_the_provider` | It needs tcpdump, which the machine lacked. | Without the capture, 3 runs of 3 read `misaddressed` and accuse nobody. |
| `arp_wait_reads_drop` | The verdict stands by design, and is worded anew ([P20](bugs/P20-late-packet-called-lost.md)). | |
| `acknowledged_pages_again`, `quick_start_fails_when_pasted`, `incremental_backup_has_a_hole`, `reserve_takes_cluster_down` | As above | Not tried |
| `new_keys_then_drain_skips_backlogs` | By its own check, the busy cores were too slow for 8,000 chains. | Passes with 2,000 chains, which is an easier case. |

The two floods that failed above, H907's and H908's, now pass.

Not run: nine that need a release of before 0.6.0 beside this one, whose stored data `tests/released` opens; three that only measure; one that needs OVN, as `make pilot` has; and one that boots a kernel, as `make test-package` does.

`make fuzz` built at 407b312c, and its ten targets ran for 40 s each with no failure. The slowest, `lies`, made only 60 runs in that time.
