# N376: a short suspend of a tap can go unnoticed, and untouched packets read as tampered

Status: fixed

**Found by.** A tester (a model). Release 9bb1a7a has it too.

**How it showed.** About one in 14 sleeps of 0.7 s at the tagger gave false findings on the first link.

**Cause.** A pull that was sent in the first 10 ms of the sleep gave bounds on the offset that began near the old ones and were 0.7 s wide. `TapClock` took
that for a small jump and replaced its bounds. The next sample narrowed them to the new offset.

**Fix.** A jump is small only if the whole sample lies near the old bounds. This holds too for a machine that does not know that it slept.

**Test.** `Sleeps.OneIsNoticedWheneverAPullIsSent`. `tests/bugs/verdicts/short_suspend_accuses.py` showed it only by chance and takes 2 minutes, so CI does not run it.

**Cost.** Where a round trip takes over 10 ms, a small jump counts as a great one.
