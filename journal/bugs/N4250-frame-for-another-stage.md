# N4250: A frame that its sender addresses past the next stage can still get a finding on a link.

Status: open
Class: WRONG

**Found by.** The author of [P7](P7-tenant-frames-the-provider.md)'s fix (a model), by reading. None of these was run.

A tap leaves out only a frame that is for no point of the chain. These are logged, or arrive where they are taken:

- A frame for the address of a later stage, or of another guest of the chain. If the switch delivers it, it has truly gone round the functions, and is a `reroute` or an `inject`. If it is on another segment, the frame is a `drop` on the link.
- A broadcast frame that is not IP, or whose packet is for one host, if the switch floods it to another guest. That is a `reroute` too.
- A frame for nobody on a routed link, or on one that ends at ports. The sender's tap does not know those addresses, so it is a `drop`.

Each finding is true of the packet: it did go round, or was lost in the link. But the sender caused it, and the finding does not say so.
A `not` selector for the tenant's subnet, and `switched`, remove the ordinary cases.

**Plan.** Let a run name the packets that were not addressed to their next stage, as it names aliases, and list the sender under `or`.
