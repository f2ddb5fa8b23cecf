# P13: A link that stripped VXLAN's group policy id read clean at points with `vni`.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), with Linux's `gbp` tunnels.

**Cause.** At such a point the tap replaced the whole header by the chain's own, before it made the envelope.

**Rule.** It replaces only the VNI. A link must keep the rest, as at any VXLAN point.

The trial patch left a function free to change those bits, as it always was at other points. A receiver may refuse a datagram by them, so a function with no `may_drop` could discard packets that read clean.
Now a datagram must leave a function with the bits that it entered with, or its block is `unchecked_change`. `retag` allows the change. A witness keeps no table until it meets a header with such bits.

**Test.** `FramesTest.P13_P14_*` and `VxlanFlags.P13_*`.
