# N602: a new follower skips incidents if its first read was slow

Status: open

**Found by.** A developer (a model), in what N520 left. Shown in the simulator only.

**How it showed.** A stream asked for the last incident. Its read took 1.2 s to reach the ledger, and two incidents were saved meanwhile. It gave only
the second.

**Cause.** A stream counts as late by when its read was sent. The ledger counts the last N when it answers, up to 1.5 s later.

**Fix.** None. Going by when the answer came (`ends_read_at` in `incident_feed.cc`) passed this test. But a stream whose answers are merely slow then
reaches back too, and gives more than the last N, so `Claims.TheLastIncidentIsNotTakenFromAFastGroupWhileASlowOneSearches` failed. That was undone.
The gateway cannot tell a slow question from a slow answer. Either reaching back must give exactly N older ones, or that test must allow more.

**Test.** `Claims.Open_N602_AStreamWhoseFirstReadIsSlowGivesAllSinceItWasAsked`.

**Cost.** None yet.
