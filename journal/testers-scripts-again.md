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
