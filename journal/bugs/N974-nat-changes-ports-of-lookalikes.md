# N974: if a live NAT changes ports and may drop, a datagram can be tied to another connection's lookalike

Status: fixed

Ended by [lookalikes-as-families.md](../lookalikes-as-families.md). Test: `Lookalikes.ADroppedKeepaliveSharesItsFamilyWithAnyThatMayLeaveInItsPlace`. What follows is from before that.

**Found by.** A developer (a model), in a played function, while trying to fix [N972](N972-nat-among-many-lookalikes.md), which is open too. There the NAT keeps ports, and it takes more than 16 lookalikes. Here two suffice.

**How it showed.** Two new connections sent the same payload with the same IP id. The NAT blocked the first, and gave the second a new port. The witness tied that to the first. So harm to it further on goes to the wrong block, and its own may be clean.

**Cause.** Nothing in the packet says which one it was, so the witness goes by their order.

**Fix.** None. Ports are no guide here. Doubting every such tie would make honest bursts of keepalives through such a NAT unknown.

**Test.** `Lookalikes.Open_N974_NorIsADroppedKeepaliveVouchedForIfTheNatChangesPorts`, expected to fail.

**Cost.** None.
