# H706: After 64 more changes to a chain, cursors and push skip its earlier changes of settings with no word that any is missing.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "later incidents wait in the ledger. If retention erases some first, a message of type `incidents_missed` says so." api.md: "a cursor never passes an incident".
- **What happens:** the provider gives a function `may_drop`, and makes 64 small changes within seconds. A cursor from before gives 64 changes with `expired` false. A receiver that was down gets no `incidents_missed`, and the tenant's trail has nothing. That only the latest 64 are kept is documented; the silence is not.
- **Cause:** `Gathering::offer_settings` (gateway/tenant/incident_feed.cc) does not notice that a full history begins after the cursor.
- **Runs:** 5 of 5. Control passed. **Proposed fix:** keep the last dropped revision, and set `expired` when a cursor is before it.

**What we did.** A chain's record keeps the revision and time of the last change that left its history. A read from before that says `expired`, so push sends `incidents_missed`. Changes that an earlier release dropped left no such mark.

**Test.** `FeedCursors.H706_*`, `Commands.H706_*`. The script that first showed it passes.
