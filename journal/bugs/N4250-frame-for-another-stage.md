# N4250: A frame that its sender addressed past the next stage got a finding on the link alone.

Status: fixed
Class: WRONG

**Found by.** The author of [P7](P7-tenant-frames-the-provider.md)'s fix (a model), by reading. A tester (another model) then ran each case on the real programs.

| The sender addressed | It read |
|---|---|
| A later stage, forward or on the way back | `reroute` of the functions between |
| Another guest's port, behind OVN | `inject fw>exit` |
| Everyone, with a frame that is not IP or a packet for one host | `reroute` and `inject` |
| Nobody, on a link that ends at ports | `drop fw>exit` |

**Cause.** Such a frame may be taken, so it has to be logged. But no log said how it was addressed.

**Rule.** A link answers alone only for a frame that was addressed to its next stage and nobody else. Any other finding lists a `modify` at the sender under `or`.

- The sender's tap tells when it sent a frame elsewhere, in a lapse that excuses nothing. A missing packet names its own sender, if it left at that time. An extra one names each that did so in the 3 s before, and so does a flooded copy that a router discards.
- No tap knows the address of a router on a link, so each drop there names the sender.
- Nor does it know the ports'. But an exit logs only frames for its own ports, so a drop names the sender unless an exit has lately logged the same header.
- A chain that is only counted names the link's sender in each finding on a link. That has no test, and there a flooded broadcast is such a finding too.

**Why a finding, and not `unverifiable`.** The packet did go round a function, or was lost. A link gets the same logs by a false answer to ARP, so an excuse would let it lead any connection round the firewall.
The rule only adds to `or`. A finding keeps its kind, count, block and severity, so nothing can be hidden by it.

**Tried on paper.** Leaving such frames out turns a `reroute` into an `inject` with no hint of the function. A mark in the envelope names each packet exactly, but floods are counted without envelopes, and a frame for another guest's port is in no sender's log.

**Cost.** A guest that addresses its gateway directly raises a critical `reroute`, which is true. So does a flooded broadcast that is not IP, since no digest shows that it was one. A link's own deed beside a sender's broadcast names that sender too.

**Test.** `Addresses.N4250_*`. The cases were seen without the fix on the real programs; these tests themselves were not run without it.
