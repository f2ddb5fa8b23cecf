# Q19: After `may_drop` ends with a new `select`, nor do that function's 50 forgeries of 5 to 30 s later

Status: open
Class: CLEAN

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Q16, Q21 and Q19** (B1, T7, O12). `Attribution::excuse_by_name` excuses any ICMP, `is_flooded` any number of copies, and `Recovery::may_be_unnamed` all that fits the old selectors. For Q19 chains.md gives 33 s only to "a function that may drop".
A function that had blocked nothing also had its forgeries doubted until 66 s after the chain began, if its path changed in that time (2 runs). *Fix:* as their rows say.

**Plan,** which is untried. Carry the function's filters of blocked names into the new path's checkpoint, so that only those names are excused.

**Test.** None in this repository fails for it yet.
