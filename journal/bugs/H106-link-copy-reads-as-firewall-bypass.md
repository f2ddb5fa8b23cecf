# H106: For 33 s after a new permission, a link's duplicate is told as a bypass of the firewall, whose witness saw that packet enter and leave.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: a `reroute` is a packet "seen before and after a function but not on both of its sides".
- **Seen.** From 10 s after a permission for another function, the link below the firewall duplicates ten packets. All ten are `reroute at f1`. The truth is under `or`, so by promises.md's own
  check it would pass, but the stated kind and place are false. The sweep shows the same in a kernel chain's first 33 s.
- **Cause.** `Counter::trace` gives the clue `kBlocked` for any recalled name, and in that time every packet that passed is recalled.
- **Runs.** 3 of 3. 207f277 does not have it.
- **Fix.** As H102: only a name that was blocked is such a clue.

**Test.** `tests/finds/core/link_copy_reads_as_firewall_bypass.py`, which is expected to fail.
