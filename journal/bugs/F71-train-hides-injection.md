# F71: a `UDP_SEGMENT` train injected packets through a VXLAN point, unlogged

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** The first datagram had an unknown VNI, and an inner IP length that reached the train's end. The other 100 reached the server, and no tap
logged them.

**Cause.** `__sk_buff` has a segment size but no segment type, so the program guessed from the sender's length whether it had a train or one merged packet in a
tunnel.

**Fix.** It asks the kernel. `bpf_skb_adjust_room`, asked for a tunnel whose Ethernet header is longer than the room, always fails before it changes the frame.
Its error tells merged TCP from merged UDP from neither, and whether the frame is encapsulated (`programs/offloads.h`). Records carry the answer. Reading
`gso_type` with `bpf_probe_read_kernel` would need a GPL program and each kernel's offsets. `gso_segs` is 0 from a guest, and is often the same under both
readings.

**Test.** `TunnelGatesTest.ALengthInATrainsFirstDatagramHidesNoOther` fails on `9bb1a7a`. The tester's script now gets `inject` 100.

**Cost.** Up to four helper calls for a merged frame. The helper does not answer behind a second VLAN tag, where a copy is cut
instead (F72). It rests on the order of a
helper's checks, which the tests pin on each kernel.
