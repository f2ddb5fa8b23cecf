# V201: A tagger that hears of its listing 2 s late reads `tagger_restarted`, though nothing restarted

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** This is H307, whose entry says fixed.
It showed in 4 of 4 runs, and its control passed 2 of 2.

- **Promise:** networks.md, Instances: "These changes leave no gap". verdicts.md has `tagger_restarted` for a restart. Blocks of a flow count from 0.
- **What happens:** on a chain that has had a new key, a second tagger is listed while it is paused or cut off for 2 s. The tenant gets an open-ended `tagger_restarted`, as block 385 of the flow `0000000000000000-0`, and an incident of that reason.
  Two recorded runs met it by chance, one with the ledgers down during the listing.
- **Cause:** `had_a_log` says that any log past version 1 follows another. `Recovery::note_stay` sets `first_lives` only if the tap heard within 1 s, so `Judge::close_log` tells of a lost log.
- **Fix:** call that time `tap_blind`, which `note_stay` already records, or let the tagger say that it has run since before the listing.

**Test.** `tests/bugs/changes/slow_new_tagger_reads_as_restarted.py`.
