# N143: packets held at a bridge's own `rx` point reached their server from another port

Status: fixed

**Found by.** A tester (a model). `9bb1a7a` has it too.

**How it showed.** With `br_netfilter` and a DNAT rule, the 416 held packets of 4,000 had another source port and got no answer (the tester's run).

**Cause.** The bridge had tracked and translated the frame before the point. The frame that came back had lost that state, and passed PREROUTING again as a new connection.

**Fix.** No frame is held at a bridge's own `rx` point. Asking whether `br_netfilter` is on would keep more coverage, but nothing tells a node when that setting changes.
State that an earlier tc filter attaches is still lost, as part of K83.

**Test.** `BridgeGatesTest.AFrameThatABridgePassesUpIsNotHeld` failed before. The tester's script now gets 4,000 answers, to one port.

**Cost.** Such a chain reads `timing_noise`, never `clean`, with or without `br_netfilter`. Tampering is still found. The bridge's ports serve as points instead.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `BridgeGatesTest` stands in the place of its library tests.
