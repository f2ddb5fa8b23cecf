# N144: a generic `xdp.frags` program together with an earlier tc filter that writes `skb->cb` stopped a kernel tagger's chain

Status: fixed

**Found by.** The developer (a model), in fixing [N141](N141-xdp-copies-held-frames.md).

**How it showed.** Held packets never arrived.

**Cause.** The copy took a returning frame's address and socket, and the filter its stamp. The frame was then held again, behind itself.

**Fix.** The copy is no longer made. Linux runs no generic XDP program on a frame that counts as redirected (`netif_receive_generic_xdp`), and from 6.4 a program's redirection to
a `tx` hook makes it count so. A received frame therefore goes back by way of the hold device's own `tx` hook. Kernels before 6.4 run the XDP program, but on the frame itself. The stamp is gone.

Two other ways were weighed and not built. To know a frame by its bytes fails behind a filter that rewrites it. To stop holding at a point whose frames do not come back takes 0.5 s to learn, logs
the frames twice meanwhile, and cannot tell that from a policer's drop.

**Test.** `GatesTest.AFrameMayBeBothCopiedAndOverwritten` failed before. N141's still passes without the stamp.

**Cost.** One more hook for each held frame at an `rx` point.

**Since then** [the kernel holds the frame](../holding-in-the-kernel.md), and that fix has gone with what it mended. `GatesTest.NothingIsHeldBesideAGenericXdpProgram` stands in the place of its library tests.
