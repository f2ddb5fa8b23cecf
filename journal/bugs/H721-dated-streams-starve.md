# H721: Only the first 259 of a tenant's incident streams that have an until are ever sent an incident.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** api.md, Limits: "Open streams: 5,000 a tenant".
- **What happens:** of 300 such streams, exactly 259 have the incident after 20 s.
- **Cause:** `IncidentFollowers::poll` (incident_followers.cc) reads for each in the same order, and the lane holds 3 and 256.
- **Runs:** 3 of 3. Control passed. **Fix:** begin each round where the last found no room.

**Fix.** Streams that read for themselves wait in one queue for each share, and 192 read at once, so the lane refuses none of them. A stream with a period also
takes the tenant's shared poll whenever that has no news for it. Before, each read five times a second for ever.

**Cost.** None. Such streams no longer read while there is no news.

**Test.** `DatedStreams.H721_*`. It fails without the fix. The tester's script passed on the real programs, once with the trigger and once without.
