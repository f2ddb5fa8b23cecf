# N4600: A restore drops every port, and all guests' honest packets read inject and drop.

Status: fixed
Class: WRONG

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

**How it showed.** After a restore from a backup that had both rows, `port list` was empty and `status` healthy. Each of a guest's 30 honest packets read `inject` on the first link, and `drop` on the last.

**Cause.** `carry_chain` builds a new record from named fields, and the rows were not among them. To copy them is not enough: guests come and go all day, so a backup's rows are nearly always stale.
A missing row accuses its guest, and one that comes back may show a guest to a tenant that no longer has it.

**Rule.** A restore by itself changes nothing that a tap does, and that now covers ports. A tap whose rows differ from the backup's keeps its own and declines the chain, which is then blind there. It takes the chain as soon as the rows agree, or the chain is applied.
A tap with an empty disk has nothing to compare, so it is blind for a chain with sets until that is applied.

**What lost.** To blind every chain with sets until it is applied: that costs coverage where nothing changed, and still watches stale rows. To learn the rows from the taps: a restore believes no node, and a breached server could name any guest.

To apply a chain says that its rows are right. So the runbook has the ports put first.

**Test.** `RestoredPorts.N4600_*`.
