# N82: A restore gave a reused VNI back to its former tenant, who then got and read another tenant's traffic

Status: fixed

**Found by.** A tester (a model), on the real programs of 9bb1a7a. The figures below are from its runs.

**How it showed.** After a backup a chain was removed, and its VNI went to another tenant. After the restore about 1,660 of that
tenant's packets reached the first one's egress.

**Cause.** The restore revived every chain of the backup, and the taps took its word.

**Fix.** Taps and gateways remember whose each VNI is, as they do expulsions (K68). A restored chain whose VNI is known to have
gone to another tenant is removed. A tap tells this before it takes any news, so it never forwards under the old chain. If the VNI
stayed with its tenant, the restored chain keeps it.

We weighed keeping a later VNI, for a chain that had only been renumbered. A tap that knows just the new holder cannot tell that
from a removal, and the result would depend on who was heard first.

**Test.** The three VNI tests in `tests/control/recovery_test.cc`. The tester's script passes.

**Cost.** About 50 bytes more with each chain in a tap's news, and a line for each VNI in the caches of taps and gateways. A
gateway rewrites its cache when a VNI changes hands. A tap that has heard nothing of a chain since the upgrade has no such line
for it.
