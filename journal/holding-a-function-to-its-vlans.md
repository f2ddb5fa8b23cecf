# Holding a function to its VLANs

A bridge with no permission moved 100 of a connection's 1,250 frames to another VLAN, and all read clean ([H804](bugs/H804-function-moves-vlan-reads-clean.md)). Tags are in the envelope, which is compared only on links.
But honest functions change tags: a firewall that bridges a pair of VLANs, and a router on a trunk. The manual has always allowed that.

| Option | Why not |
|---|---|
| A permission for any change of tags | The most exact. But each such chain would be accused after an upgrade, until its settings changed. All eight bits of `Permissions` are taken too, and they are in the taps' protocol and the ledger. |
| One VLAN for each connection | Half of all connections are one packet long, so a bridge could move those freely. |
| One for each VLAN that enters | A router chooses by destination. |
| Accuse the frame that differs | A route may move while a connection lasts. |

Only the chosen one was built. It joins the second and the third: one VLAN for each connection, and one for each pair of Ethernet addresses that the function keeps. A frame that differs is unknown.
It teaches nothing, or else only the first of 100 would be in doubt. The old choice lapses after 25 s without a frame, as a NAT's does.

Most chains have no tags, and should pay nothing. So a witness begins its tables at the first tag, and then knows nothing of the untagged connections. For 2 s they get to show themselves, and any frame that gains a tag is in doubt.
25 s would have been sound, but a router with a native VLAN would pay it at each restart of its witness.

We first keyed by the connection as it entered. Behind a NAT that may be a guess among lookalikes, and a wrong one would be held against the function for 25 s. The key is now the connection as it leaves.

**What passes.** A function that moves a connection from its first frame on, while it changes an Ethernet address or carries nothing else between those two. That is what a router does, and any function may already send a frame to another Ethernet address.
**What is never clean.** A bridge that sorts one pair of addresses' frames into VLANs by their ports. It would need the permission.

## The permission after all

That rule believes a function's first choice, so moved first frames read clean ([N2703](bugs/N2703-first-frames-in-other-vlan-clean.md)): about 150 of 200, and none of the 400 honest ones.

| Option | Why not |
|---|---|
| Read the files twice, and believe the way that keeps the VLAN | It mends only files. Live, the first blocks have their verdicts before the second way shows. |
| Doubt every change of tags, with no setting | No router on a trunk would ever be clean. |
| Accuse a change without the permission | Chains would be accused after an upgrade. |

Only the chosen one was built: without `retag` a change is unknown, and with it the rule above holds. In N2703's case 212 packets are now unknown, with all the moved ones, and 371 are clean.
The bits were not all taken, as we had thought. Two of the eight, for `drop` and `send`, are never sent or stored.
