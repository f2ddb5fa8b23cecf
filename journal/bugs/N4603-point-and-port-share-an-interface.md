# N4603: One tenant's point and another's port can be given one interface, which blinds both chains.

Status: fixed
Class: CAUTIOUS

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

**How it showed.** `chain apply` took `vm0:rx` for one tenant while `vm0` was another's port at that tap. `port put` took a name that another chain had `reserved`. Both chains were then blind. Neither read the other's packets.

**Cause.** Points were compared with points, and rows with rows.

**Rule.** As between two points, both are refused where the tap, the direction and the selection meet. A name that is not reserved may still be put, since its first guest may have stopped. If that guest still runs, `port wait` says that another chain has the interface.

**Test.** `Ports.N4603_*`.
