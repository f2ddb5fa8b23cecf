# H311: Adding an idle instance to a firewall lets the old instance forge packets for over 6 s without a finding.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** as H301. verdicts.md gives `late_or_injected` only "after a chain begins in the kernel or a tap has trouble", or after certain moves.
- **What happens:** `fw` may drop, and has blocked nothing. An idle instance is added. 13 or 14 of 31 packets that the first instance forges, those of the next 6 s or more, read `late_or_injected`.
- **Cause:** src/decide/counter.cc calls `Counter::forget` for any `is_start` gap at a function that may drop. `forgot_until_` is the whole hop's, not the instance's.
- **Fix:** keep it for each instance.

**Test.** `tests/finds/history/new_instance_excuses_old_ones_forgeries.py`, which is expected to fail.
