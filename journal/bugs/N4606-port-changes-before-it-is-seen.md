# N4606: A port whose name or address changes before the tap has seen it reads absent while it lives.

Status: fixed
Class: WRONG

**Found by.** A model that [tested ports](../trying-ports.md), and had written none of them.

Its packets then read `inject`, and drops on its own link were not told.

**Rule.** A port is absent only if no running interface may be its own. Otherwise it is blind, with an incident. [Knowing an interface again](../knowing-an-interface-again.md) has the options that lost.

| Case | It is blind because |
|---|---|
| A veth's guest takes an address that its row lacks | That veth has had the port's name, and no other row claims it. |
| A tap device's address is changed under a paused tap | The news gives each address that it has had. |
| It is made and renamed, or moved to another namespace, while the tap is down or loses news | The tap then looks at every interface, and one shows the guest. |
| A restart forgets a move, or a lost disk a new name | Likewise, or it has the tap's mark. |

[N5150](N5150-port-loses-every-sign-unheard.md) is what nothing can tell.

**Test.** `PortsTest.N4606_*`.
