# N574: a link that resets every packet's DSCP costs most of the coverage

Status: fixed

**Found by.** A tester (a model), on the real programs. K10's fix caused it.

**How it showed.** With 72 marked packets in 6,000, 3,953 were `not_captured`.

**Cause.** Each old value needed a habit of its own, of 16 packets.

**Fix.** A mark, a VLAN or padding may change if every packet of the capture leaves the link with the same value.

**Test.** `tests/bugs/captures/uniform_dscp_reset_not_clean.py`.

**Cost.** A link that resets the only marked packet writes the same files as such an edge, and reads clean.
