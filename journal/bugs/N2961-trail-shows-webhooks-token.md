# N2961: The audit trail keeps a token that is in a webhook's URL.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model) listed it as a lead, and a developer (a model) confirmed it by reading.

**Cause.** The manual says that entries are "without secrets", but only fields of bytes were left out. The trail outlasts the destination, and goes into backups.

**Fix.** An entry keeps only the URL's scheme, host and port. Entries that were saved earlier stay as they are.

**Test.** `Trail.N2961_*`, which we saw fail without the fix.
