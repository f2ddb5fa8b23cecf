# H1207: The provider can silence a tenant's incident and overwrite its note, with nothing in the trail.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** With the operator's token, acknowledge a tenant's incident, and replace its note on another
- **Expected.** The tenant's own state and note are kept
- **Seen.** It leaves the tenant's unacknowledged list, the note is gone, and the tenant's trail has nothing
- **Cause.** The provider's acknowledgement is the tenant's

**What we did.** [An acknowledgement covers what its author saw, and erases no note](../acknowledgements.md). The provider's is kept apart, and counts only in the provider's own reads. It is put in the tenant's trail before it is saved.

**Test.** `Acknowledgements.H1207_*`; `page_check.py` checks the page and the trail on a real cluster.
