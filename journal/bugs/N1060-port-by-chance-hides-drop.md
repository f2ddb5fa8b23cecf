# N1060: a port that agreed by chance made a dropped packet's block read clean

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying to break the fix of [N972](N972-nat-among-many-lookalikes.md). No release had it.

**How it showed.** 40 new connections sent the same keepalive. A NAT forwarded all in order and added 30 to their ports, while it kept those of other traffic. The next link dropped the first.
Its block read clean, and the finding named an untouched connection.

**Cause.** That fix looked a packet up by its ports if the NAT had lately kept ports, as it had for the other traffic. So the first packet out was tied to the 31st in.
The fix's own guard, `Lookalikes.ABurstIsTiedInOrderThoughTheNatGivesOutPortsOfPacketsFarBehind`, missed this because its NAT changes every port.

**Fix.** The fix of N972 is undone. Among the nearest 16 lookalikes a port can still mislead: that is [N1063](N1063-port-of-near-lookalike-accuses-nat.md).

**Test.** `tests/bugs/verdicts/nat_port_by_chance_hides_drop.py`.

**Cost.** N972 is open again.
