# N4606: A port whose name or address changes before the tap has seen it reads absent while it lives.

Status: open
Class: WRONG

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

Its packets then read `inject`, and drops on its own link are not told. `port wait` fails, so an orchestrator that waits after each start of a guest learns of it.

- A veth's guest takes an address that its row lacks before the tap looks, as when the tap is paused. `--host-mac` prevents that, and a guest behind a tap device cannot do it.
- The interface is made and renamed, or is moved to another namespace, while the tap is down or loses news. A tap that restarts also forgets a move, and one that has lost its disk a new name. These take root on that server.

To the tap, the first is a stranger with a stopped guest's name, and the second a guest that has gone. [N4602](N4602-live-port-reads-absent.md) has the cures that lost.
One that may work: require `--host-mac` for veths whose guests may change their address, and find such a port by that address under any name.

**Test.** `PortsTest.Open_N4606_*`, for the first case.
