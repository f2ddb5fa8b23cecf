# N602: a new follower skips incidents if its first read was slow

Status: fixed

**Found by.** A developer (a model), in what N520 left. Shown in the simulator only.

**How it showed.** A stream asked for the last incident. Its read took 1.2 s to reach the ledger, and two incidents were saved meanwhile. It gave only
the second.

**Cause.** A stream counts as late by when its read was sent. The ledger counts the last N when it answers, up to 1.5 s later.

**Fix.** A stream counts as late by when the answer came. A first try was undone, because a stream whose answers are merely slow then reaches back too.
That cannot be avoided: a slow question with an incident just after it looks the same to the gateway as a slow answer with one just before.
Of the two errors, one more incident of the last 2 s is harmless, and a skipped one is not.

**Test.** `Claims.AStreamWhoseFirstReadIsSlowGivesAllSinceItWasAsked`. `Claims.TheLastIncidentIsNotTakenFromAFastGroupWhileASlowOneSearches` dated its two matches
at the moment of its request, so a late stream rightly took them for news. It now waits 5 s before it asks, and asserts the same.

**Cost.** A stream whose first answer takes over 0.5 s may get more than N older incidents: those of the 2 s before it was asked.
