# V309: At a VXLAN point only a datagram's first fragment is held.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** The receiver discarded up to 93% of fragmented datagrams, in blocks that read clean.

**Cause.** Only the first fragment has a VNI, so the others matched no chain and went on. Linux gives up a datagram if over 64 fragments of its sender come between two of its own.

**Fix.** The first fragment notes its chain under the datagram's id, and the others wait behind it. They run no gate, but count toward the spell's room.

**Cost.** Two more look-ups for each fragment at a tagger.

**Test.** `TunnelShapeTest.V309_*`, which fails without it. `tests/bugs/plane/tunnels_fragments_are_parted.py` passed its one run; it has no mark, since the GoogleTest covers the fix. With `--devices` none was lost, and 90% were clean.
