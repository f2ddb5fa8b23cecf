# N972: among many lookalikes, a live NAT's packet is tied to one that it dropped

Status: fixed

**Found by.** A tester (a model), on the real programs. Its scripts were lost with its machine, so a developer (a model) rebuilt the case from its summary. The original was not rerun.

**How it showed.** New connections sent datagrams that differed only in their ports, and a NAT with `may_drop` blocked many. In the rebuilt case the next link dropped one that had passed.
Its block read clean, and the finding named a blocked connection.

**Cause.** The witness weighs 16 rivals at most. The right packet lay beyond them, so it took the best that it had seen.

**Fix.** If the search is cut short, and the NAT has lately kept ports, an index by contents and ports finds the packet. Where a NAT changes ports they agree only by chance, so the index is not used. That is [N974](N974-nat-changes-ports-of-lookalikes.md).

**Test.** `tests/bugs/verdicts/nat_among_lookalikes_misplaces_drop.py` and `Lookalikes.ADroppedKeepaliveIsNotTakenForAnotherConnections`.
`ABurstIsTiedInOrderThoughTheNatGivesOutPortsOfPacketsFarBehind` guards the NAT that changes ports.

**Cost.** One more index in the witness, made when it is first needed.
