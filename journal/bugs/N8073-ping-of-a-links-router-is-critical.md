# N8073: A guest's `ping ff02::2` on a routed link raised a critical incident.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** A stock Linux router answered ten pings to all routers and to its subnet's anycast address, and each reply was an `inject`. It came with [the marks](../marking-frames.md), so no release had it.

**Cause.** A reply was tied to the reversed connection, but the router answers from another address than the one that was asked.

**Fix.** An IPv6 echo reply is excused by any one packet that a link has lost, as an error about a tunnel's packet is.

**Cost.** A link that drops a packet, which is told, may forge one such reply.

**Test.** `Marks.N8073_*`, in simulated time. `tests/bugs/field/ping_of_a_links_router_is_critical.py` shows it on the real programs. It has no mark, since it has not been run 20 times under load.
