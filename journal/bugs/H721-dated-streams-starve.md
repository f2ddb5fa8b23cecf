# H721: Only the first 259 of a tenant's incident streams that have an until are ever sent an incident.

Status: open
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** api.md, Limits: "Open streams: 5,000 a tenant".
- **What happens:** of 300 such streams, exactly 259 have the incident after 20 s.
- **Cause:** `IncidentFollowers::poll` (incident_followers.cc) reads for each in the same order, and the lane holds 3 and 256.
- **Runs:** 3 of 3. Control passed. **Fix:** begin each round where the last found no room.

**Test.** `tests/finds/clients/dated_streams_starve.py`, which is expected to fail.
