# K68: A restore brought back rotated tokens, and let expelled servers in again

Status: fixed

**Found by.** A model that read the manual's own list of limits.

**How it showed.** `backup`, then `server expel` or `tenant rotate-token`, then `restore`.

**Cause.** Group 0 went back, and nobody told it what had happened since.

**Fix.** Every node keeps the expulsions, and a gateway the tokens' hashes, in its cache. When it hears of a restore it takes no
news until group 0 has taken all that in. The later version of each record wins, by the revision at which it last held. A tap or
verifier is believed only where the record bears group 0's seal, so it gains no power.
[restoring-by-election.md](../restoring-by-election.md) has the other options.

**Test.** `tests/control/recovery_test.cc`, and `Restores.KeepAnExpulsionThatOnlyATapRemembers`.

**Cost.** A gateway's cache holds each tenant's token hash, and is rewritten when one changes. News carries about 30 bytes more,
and each node takes two more round trips after a restore. Until a node that remembers is back, the backup's word holds. If none is
left, nothing can know better.
