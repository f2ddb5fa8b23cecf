# H714: An incident cursor whose first number was edited is accepted, and then hides changes of settings.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** api.md: "A cursor is sealed, so keep it as it is; one that was edited is a 400."
- **What happens:** with a digit put in front, it gets 200 and `behind` false, and misses a later change of settings.
- **Cause:** `FeedCursor::parse` (feed_cursor.cc) neither seals nor bounds the revision. **Runs:** 3 of 3. Control passed. **Proposed fix:** seal it.

**What we did.** A cursor carries a keyed check of its revision. One without it, as earlier releases gave out, is still taken.

**Test.** `FeedCursors.H714_*`. The script that first showed it passes.
