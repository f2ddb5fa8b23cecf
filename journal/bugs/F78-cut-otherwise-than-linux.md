# F78: honest traffic reads as tampering, since taps cut or finish frames otherwise than Linux

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** In five ways: Accurate ECN, a guest with TSO and id 0, a guest's UFO, a tenant's tunnel on an unusual port, and one tunnelled TCP checksum in 65,535.

**Cause.** The taps guessed from a frame's bytes how it would be cut.

**Fix.** The kernel's own account says which packet is cut, and whether into segments, datagrams or fragments. In a tunnel of any kind, the inner packet is the first IP header that ends with the frame.
Ids and CWR come from [a copy that Linux cuts](../asking-linux-how-it-cuts.md).

For the checksum we first wrote 0xffff for zero, as `skb_checksum_help` does, and the script passed. But software segmentation writes 0x0000, and a card may write either. So on a chain with a tap in the
kernel, every tap digests the two alike.

**Test.** `CuttingTest` sends 300 seeded frames of every kind through a device without offloads: plain, in two tunnels and at a VXLAN point. It also has the cases of ids and CWR.
`EitherZero` has the checksum. `tests/bugs/kernel/guest_tso_with_id_zero_reads_modify.py` is the case that no guess could pass.

**Cost.** That of the copy. Each packet that is not TCP is searched for 0xffff in its first 400 bytes. A link may turn that one checksum into its equal unseen. UFO in IPv6 is N121.
