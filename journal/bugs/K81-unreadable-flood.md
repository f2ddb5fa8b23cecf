# K81: Past 255 tenants or 500 runs of VNIs, an inline tap's tenants share a socket, so one's flood drops another's packets.

Status: fixed
Class: HARM

**Found by.** The project's own documents.

**How it showed.** 12% at 5.8 million packets/s, in the project's earlier figures.

**Cause.** All chains share one socket, and the kernel drops alike from all once it is full.

**What was tried.** A socket for each chain was tried apart from the tap ([K34](K34-junk-buys-excuse.md)). The neighbour's lone packets then all had room, but 44 to 50 of 50 were lost in trains that began with the flooded chain's.
The kernel can steer only by a train's first datagram, and taps send trains of mixed chains. With no mixed trains, filters and no `UDP_GRO`, the neighbour lost none. So that design would mend this,
but not K34, whose entry lists its faults. It was not put into the tap. Taps in the kernel lose no packet in a flood.

**Judgement,** by a reviewer (a model) that wrote none of the code. Promise 4 lets the tap lose packets if it says so. But promise 9 has no limit on the
flood, and a neighbour's block that lacks packets must wait for them, and is then unverifiable. So the requirements do not allow it.

**Fix.** [A queue for each tenant](../tenant-queues.md).

**Test.** `tests/bugs/operator/flood_costs_neighbour_packets.py`, and `TwoTenants.K81_AFloodTooFastToReadCostsOnlyItsOwnPackets`, on real sockets, for each role.

**Reopened.** This entry was "a flood that an inline tap cannot even read costs other tenants packets", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: Past 255 tenants or 500 runs of VNIs, an inline tap's tenants share a socket, so one's flood drops another's packets. Never tried on a card that merges.

**Test of what is open.** A script, `flood_among_many_tenants_costs_packets.py`. With 260 tenants, 79 of the neighbour's 900 packets arrived. With two, all did.

**Second fix.** Group 0 refuses a chain that would give an inline tap over 255 tenants or 500 runs. A run may span unused VNIs, so removing a chain never splits one. Only commands of edition 5 are refused, so old logs replay.
A tap that an earlier release took past a limit keeps its chains, and the upgrade steps say to move some. A card that merges is still untried.

**Test.** `Commands.K81_*` and `TenantLanes.K81_*` replace that script, whose cluster is now refused.
