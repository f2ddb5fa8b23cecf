# F75: a tagger at a VXLAN point with GRO lost the merged frames that it held

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** In the tester's run, TCP got 10 of 100 Mbit/s.

**Cause.** GRO leaves a frame's transport header at the inner TCP header. The tap device reports that as the place of the tunnel's UDP header, and refuses the
same description when it is written back (`virtio_net_hdr_tnl_to_skb`).

**Fix.** The process corrects that one offset from the frame's outer IP header. Having the kernel cut such frames up would have worked too, at a fifth of the
speed. A checksum that a card had verified is now marked so again.

**Test.** `TunnelGatesTest.AFrameThatGroHasMergedComesBack` fails on `9bb1a7a`. The tester's script now gets 100 of 100 Mbit/s with no retransmission, and 97%
clean, the rest being the last round.

**Cost.** None.
