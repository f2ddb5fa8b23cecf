# N2627: A note for which an incident has no room gets 503 and not 409, and the provider's is in the tenant's trail though it was refused.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** api.md: "you get a 409 if you have none there", and "After a 503, try again"; keys.md: "refused requests are not recorded". The sixth key to write a note got 503, be it the tenant's or the provider's.
The tenant's trail had six acknowledgements by the provider, of which five were saved. 5 of 5 runs; the control passed.

**Cause.** Only read. `status_of` (gateway/tenant/answers.cc) has no case for `kConflict`. `TenantApi::acknowledge` writes the trails before it tries the note.

**What closed it.** The refusal is a 409, and comes before the trail is written. If another note takes the last room in between, the trail still has the try.

**Test.** `Acknowledgements.N2627_*`. We saw it fail without the fix. The tester's script passes.
