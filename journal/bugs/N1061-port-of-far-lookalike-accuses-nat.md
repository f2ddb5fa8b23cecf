# N1061: an honest NAT was accused if it gave out the port of a lookalike far behind

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying to break the fix of [N972](N972-nat-among-many-lookalikes.md). No release had it.

**How it showed.** 40 new connections sent the same keepalive, and later a datagram of their own. A NAT forwarded all in order. It kept ports, but gave the first the port that the last had inside, and the last another. It was accused of `modify`.

**Cause.** As in [N1060](N1060-port-by-chance-hides-drop.md), that fix tied the first packet out to the last one in, by its port. The tester's reading of the code is that later ties were then one off, and one was learnt as a translation, which the next datagram broke.

**Fix.** The fix of N972 is undone. With two connections the NAT is accused with or without it: that is [N1063](N1063-port-of-near-lookalike-accuses-nat.md).

**Test.** `tests/bugs/verdicts/nat_port_of_far_lookalike_accused.py`.

**Cost.** N972 is open again.
