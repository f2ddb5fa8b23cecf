# N5150: A port whose server's root takes away every sign of it, while no tap hears, reads absent.

Status: limit
Class: WRONG

**Found by.** A developer (a model), while fixing [N4606](N4606-port-changes-before-it-is-seen.md).

**The case.** An interface is made while the tap is down or loses news, so it has no mark. Before the tap looks, one of these is done:

- It loses both the row's name and the row's address.
- It keeps the name, and its *own* address is changed, where the row goes by that: a tap device, or `--host-mac`.
- It moves on to a namespace for which the tap's has no id. The first move always makes one.

Its packets then read `inject`. Each needs root on that server, which is trusted for its chains. No guest and no link can cause it. `port wait` fails.

**Proof.** In history A, the port's guest starts, and its interface is changed to name N and address M. In history B, that guest never starts, and a stranger's interface is made as N with M. In the third case it is made in that namespace.
Linux keeps no earlier name or address of an interface, and the tap heard of neither history. So the rows, the disks and all that Linux shows are the same in both, and any tap answers alike.
In B the port is absent and must excuse nothing: a link that forges its packets must read `inject`. A tap that doubted in A would doubt in B. That is every restart of a tap on a server with one stopped guest and one stranger, which is [P1](P1-stopped-guest-hides-drops.md) again.

**Test.** `PortsTest.N4606_NothingTellsOneThatLostBothNameAndAddressUnheard` is A, and `PortsTest.N4606_AGapLeavesAStoppedGuestAbsentBesideOthers` is B.

**Review of the proof,** by a second model. Accepted. Linux does show that an interface was renamed, and has no permanent address for these kinds, but B's stranger can be renamed too. To doubt in B would blind a chain for a stopped guest, which the requirements forbid.
The third case holds only for a tap that asks by netlink: one that could enter every process's namespace would find most. That would give it far more privilege, to catch a trusted server's own slip.
