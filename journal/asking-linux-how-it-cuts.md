# Asking Linux how it would cut a frame

A tap must log a merged TCP frame as the segments that a wire carries. Two facts decide their bytes, and Linux keeps both in `gso_type`, which a tc program
cannot read: whether the segments share one IPv4 id, and whether they all keep CWR (Accurate ECN).

| Option | Result |
|---|---|
| Infer them from the connection's last packet, and count a doubtful frame as missed | This was 9bb1a7a. A link can make a frame doubtful at will (F68). |
| Infer them, and log the guess | Built and landed first, since it closes F68. It cannot be right: FreeBSD with TSO sends ids 0 1 2 3 0 1 2 3, a host without TSO sends 0 0 0 0, and after GRO both are frames with id 0. The script for the first gave 2,994 false `modify`. |
| Leave the id out of the digest, or only the ids below 64 | Not built. A link could then change those ids, and the block would be clean. |
| Log both readings, and let the verifier choose | Not built. Witnesses send sums of digests, so every such run would need its details, and the MAC could not match. |
| Read the kernel's memory | Not built. The helpers for it need the program to be declared GPL, which is not a developer's choice. |
| Tell by how a helper fails, as for the checksum state | No helper looks at those two bits. |
| **Send a copy to a device that lacks those offloads** | Kept. |

A tap device takes ordinary TSO frames whole, and has no feature for fixed ids or Accurate ECN. With no queueing discipline, `bpf_clone_redirect` runs the
segmentation and the device's socket filter before it returns. The filter keeps the first 160 bytes of the second piece in a per-CPU map, and drops every
piece. The record carries those bytes, and the reader compares them with the frame's own headers, at offsets that only it knows. A frame that arrives whole is an ordinary one.
This replaced a cache of 131,072 connections and all its rules.

The frame's head is made private first. A tap device reports a dropped frame to its zero-copy sender, and must not do that through a head that TCP still holds.

**Cost.** Every tap in the kernel now needs `/dev/net/tun`. Each merged TCP frame is cloned once at each point. Before Linux 6.17 a tap device takes no
merged tunnel frames, so those are cut in full. We did not measure it. `tcpdump -i any` shows the copies.

## A second device, with no offloads

Linux finishes the checksum of a copy that is sent there ([N120](bugs/N120-checksum-in-the-wrong-place.md)), and cuts one in full whose kind no helper tells
([F72](bugs/F72-guest-forges-findings.md)). One bare device for everything would be simpler, but would cut every merged TCP frame into all its segments at every point.
Trains now go to the first device too, which shows whether Linux would refuse them. Linux 6.1 cuts those in full.

If nothing comes of a copy, the program cannot tell a frame that Linux refuses from a device that is down. The reader asks the kernel whether the devices
are up. If they are, a link may have made the frame so, and it is logged with a doubt, which excuses nothing. Otherwise the tap is
[blind to it](bugs/N240-cutting-device-gone.md).
