# N1063: an honest NAT is accused if it gives out the port of a lookalike that it still holds

Status: fixed

Ended by [lookalikes-as-families.md](../lookalikes-as-families.md). Test: `nat_port_of_far_lookalike_accused.py --few`. What follows is from before that.

**Found by.** A tester (a model), on the real programs. It shows with and without the undone fix of [N972](N972-nat-among-many-lookalikes.md).

**How it showed.** Bursts of new connections sent the same datagram with IP id 0, and later one of their own. Stock Linux masqueraded them to random ports, from a range that held their inner ports, and queued each burst for some milliseconds.
All 1,440 arrived, and the NAT got several `modify` and `inject` findings. Two connections suffice.

**Cause.** Among lookalikes the witness prefers the one with the most unchanged fields, and `likeness` counts the port. If one's outer port is another's inner one, the wrong packet wins outright.
So the guess is learnt as a translation, which the connection's next datagram breaks.

**Fix.** None, and none was built, since no small rule is sure. The witness sees the same if a NAT keeps ports and blocks or delays the first packet. Leaving ports out of `likeness` would tie that commoner case wrongly.
A fix must hold the tie and its translation as a guess until a later packet settles it, and not let a function hide a change behind that doubt.

**Test.** `tests/bugs/verdicts/nat_port_of_far_lookalike_accused.py --few`, expected to fail.
`tests/bugs/kernel/linux_nat_among_lookalikes_accused.py` shows it on Linux's own NAT. CI leaves that out, since it needs random ports to meet by chance.

**Cost.** None.
