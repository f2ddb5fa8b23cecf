# H714: An incident cursor whose first number was edited is accepted, and then hides changes of settings.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** api.md: "A cursor is sealed, so keep it as it is; one that was edited is a 400."
- **What happens:** with a digit put in front, it gets 200 and `behind` false, and misses a later change of settings.
- **Cause:** `FeedCursor::parse` (feed_cursor.cc) neither seals nor bounds the revision. **Runs:** 3 of 3. Control passed. **Fix:** seal it.

**Test.** `tests/finds/clients/edited_cursor_accepted.py`, which is expected to fail.
