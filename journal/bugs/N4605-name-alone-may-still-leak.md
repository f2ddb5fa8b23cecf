# N4605: A point that is only a name can still take a stranger's interface.

Status: open
Class: SECURITY

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

This is what [P2](P2-reused-name-leaks.md) left. The manual states the first two cases, but promises must hold with an empty disk. The first was run, and the others only read.

- The name goes to a stranger, and the tap has lost its disk or has never had the chain.
- Both guests' interfaces show one address, as when udev derives a tap device's from its name.
- While the tap is down or loses news, a stranger's interface gets the old one's index. After a restart its host's end must have the same address too. This case holds for ports as well.

**Cures that were weighed.** For the first, the tap would report each point's guest, group 0 would keep it as it keeps a row, and a tap would take no interface until the cluster had answered. That is sound, and needs a new command and its place in backups.
To be blind after a lost disk is simpler, but a cluster's first start looks the same to a tap, and each loss would need an operator. No rule that reads only the interface can cure the second, so such guests need ports.

**Test.** `PortsTest.Open_N4605_*`.
