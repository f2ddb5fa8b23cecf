# P2: When a port's name goes to a stranger's guest, the first tenant reads its connections.

Status: fixed
Class: SECURITY

**Found by.** A model that tried ee3e5331 as a provider would.

**How it showed.** A guest stopped, and its interface's name went to another tenant's guest. The first tenant's verdicts gave that guest's addresses and ports.

**Cause.** `Hooks` followed a name to any interface.

**Rule.** A point belongs to the guest that first had its name, and the tap keeps that guest's Ethernet address on disk. It takes no other guest's interface unless the settings give that address or reserve the name. [Ports](../ports.md) has the options that lost.

A name alone cannot show the change to a tap that has lost its disk, or where both guests' interfaces show one address. That was [N4605](N4605-name-alone-may-still-leak.md).

**Test.** `PortsTest.P2_*`, and `tests/bugs/kernel/guests_come_and_go.py --names`, which fails on ee3e5331. The library tests fail with the rule taken out.
