# N150: with a wrong clock, an expelled ledger node stayed in its groups

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** With the gateway's clock ten minutes slow, or that of the machine that ran `init` fast, the expelled node went
on replicating. 9bb1a7a refused it.

**Cause.** The fix of F13 caused it. So that a restored group can get the vote of a rebuilt node, every node took a ledger's
certificate that was later than its expulsion. The two times came from different clocks.

**Fix.** A ledger node takes such a certificate only until it has first heard from group 0, and after that only if a restore lists
its holder. An expulsion is also dated no earlier than the certificate clock. Other nodes still take it, since a gateway that
survived a restore may have to hear of that from the rebuilt node.

**Test.** `Recovery.WithNoRestoreNoLedgerNodeTakesAnExpelledOnesLaterCertificate`.

**Cost.** None.
