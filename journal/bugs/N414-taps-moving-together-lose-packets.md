# N414: two taps that moved together lost packets

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying the fix of N356.

**How it showed.** A machine with a chain's witness and exit was replaced three times, and 62 of 8,500 packets were lost.

**Cause.** The first tap's move was waiting, so the second took effect at once, before its tap had the chain.

**Fix.** A move joins the waiting settings if they wait only for taps that have registered at new addresses. A node's record now says after which restore it registered,
since an address from a backup may never answer, and must hold up no move. N415 was what remained.

**Test.** `tests/bugs/operator/taps_moving_together_lose_packets.py`.

**Cost.** A field in a node's record. If a tap dies between registering and hearing of its chain, other taps' moves in that chain wait until it is started again or taken out.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
