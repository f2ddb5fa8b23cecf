# N3081: On a trunk, another tenant's flood towards a chain's `src net` takes that chain's room in a paused witness's ring, so its drops get no finding.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** The manual says that "each chain has its own part of the ring", and that a packet is of two chains "unless `src` or `dst` says otherwise". Two tenants' chains each selected a `src net`.
While their witness was paused for 2 s, one sent 54 MB to an address in the other's prefix. The other had 100 small packets a second. 500 and 572 of them read `tap_overflow`, and none of its 20 drops was told, in 2 of 2 runs.
With the flood sent to another address, all 20 were told in 2 of 2. It is no regression: 518afbab told none in its one run.

**Cause,** by reading. The kernel sorts a frame by both its addresses, and its prefixes have no direction. So a chain's share pays for frames that the process then leaves out, and those that do not fit count as its lost records.

**Fix,** by a developer (a model). Each key of the kernel's prefixes is for one end of a frame. A chain has those of the ends that it selects, which change places at a `back` point. Two chains still may not share a prefix.

To do that at every tap would have brought [N2803](N2803-rejecting-unselected-packet-accused.md) back, so the witness of a function with `reject` keeps both ends. That, and terms other than a prefix, are [N3340](N3340-left-out-frames-fill-a-share.md).

**Cost.** A `net` with no `src` or `dst` has two keys. A frame needs no more look-ups.

**Test.** `DirectedTrunkTest.N3081_*`, which failed without the fix. The tester's script then passed: `tests/bugs/kernel/neighbours_flood_takes_quiet_chains_room.py --towards`.
