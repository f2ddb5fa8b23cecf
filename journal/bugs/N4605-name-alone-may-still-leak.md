# N4605: A point that is only a name can still take a stranger's interface.

Status: fixed
Class: SECURITY

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

This is what [P2](P2-reused-name-leaks.md) left.

| Case | Now |
|---|---|
| The name goes to a stranger, and the tap has an empty or an old disk | Group 0 and its backups keep each name's guest. A tap takes no first guest until the cluster has answered. |
| Both guests' interfaces show one address, as when udev derives it from the name | Such an address shows no guest, so a new interface is blind. |
| A stranger gets the old index while the tap is down or loses news, also for a port | An index counts only with the random mark that the tap left on the interface. |

[Knowing an interface again](../knowing-an-interface-again.md) has the options that lost.

**What the rule takes as given.** Neither is a point that leaves its guest.

- *A name means the guest that has it when group 0 first records one.* Take two histories. In one, G has the name at `apply` and S takes it before any record. In the other, S has it all along and is the guest that was meant. The settings, group 0 and the server are then the same in both, and the second must be watched.
  `apply --wait` does not succeed before that record. A restore goes back to the backup's records, as it does for all else.
- *A guest is its Ethernet address.* If G's interface goes, and one comes with the same name and G's own address, Linux shows the same whether G has restarted or S was given that address. [P1](P1-stopped-guest-hides-drops.md) requires the first to be watched. So it is if S is given G's very interface, unchanged. A row cannot tell them apart either.

**Test.** `PortsTest.N4605_*`, `Ports.N4605_*`, `RestoredPorts.N4605_*`, and `tests/bugs/kernel/guests_come_and_go.py --names --lose-disk` on the real programs.
