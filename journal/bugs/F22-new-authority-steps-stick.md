# F22: The manual's steps for a stolen ledger node stopped the cluster

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** After the four other ledger nodes had restarted with the new authority, no group elected.

**Cause.** They were all recovering, so the restart rule waited for the fifth, which was expelled.

**Fix.** An expulsion names the server's ledger nodes, and every other one writes them off, at once and at each start. An expelled
disk is lost to the cluster, so this is what `write-off` would have said. We did not just add that command to the steps: any power
cut after an expulsion needs it too.

**Test.** `Expulsions.TheOtherLedgerNodesRestartTogetherWithoutAnExpelledOne`. The tester's script passes.

**Cost.** Until it is replaced, an expelled ledger node counts as one of the damaged disks that a group can survive. An expulsion
from an earlier release names none.
