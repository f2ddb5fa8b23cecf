# N972: among many lookalikes, a live NAT's packet is tied to one that it dropped

Status: fixed

Ended by [lookalikes-as-families.md](../lookalikes-as-families.md). The blocks are of unknown contents, and the drop is a stray. Test: `nat_among_lookalikes_misplaces_drop.py`. What follows is from before that.

**Found by.** A tester (a model), on the real programs. Its scripts were lost with its machine, so a developer (a model) rebuilt the case from its summary. The original was not rerun.

**How it showed.** New connections sent datagrams that differed only in their ports, and a NAT with `may_drop` blocked many. In the rebuilt case the next link dropped one that had passed.
Its block read clean, and the finding named a blocked connection.

**Cause.** The witness weighs 16 rivals at most. The right packet lay beyond them, so it took the best that it had seen.

**Fix.** None. One was tried and undone. If the search was cut short, and the NAT had lately kept ports, an index by contents and ports found the packet.
That mended this case, but it assumed that a NAT keeps all ports or none. One that keeps most and changes some can give a packet the port that a lookalike far behind has inside.
The index then chose that lookalike, where the order alone had been right. This hid a drop ([N1060](N1060-port-by-chance-hides-drop.md)) and accused an honest NAT ([N1061](N1061-port-of-far-lookalike-accuses-nat.md)).
Both are worse, since they need no NAT that blocks anything. See also [N974](N974-nat-changes-ports-of-lookalikes.md).

**Test.** `tests/bugs/verdicts/nat_among_lookalikes_misplaces_drop.py` and `Lookalikes.Open_N972_ADroppedKeepaliveIsNotTakenForAnotherConnections`, both expected to fail.

**Cost.** None.
