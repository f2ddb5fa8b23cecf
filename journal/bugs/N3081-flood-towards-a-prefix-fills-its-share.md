# N3081: On a trunk, another tenant's flood towards a chain's `src net` takes that chain's room in a paused witness's ring, so its drops get no finding.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** The manual says that "each chain has its own part of the ring", and that a packet is of two chains "unless `src` or `dst` says otherwise". Two tenants' chains each selected a `src net`.
While their witness was paused for 2 s, one sent 54 MB to an address in the other's prefix. The other had 100 small packets a second. 500 and 572 of them read `tap_overflow`, and none of its 20 drops was told, in 2 of 2 runs.
With the flood sent to another address, all 20 were told in 2 of 2. It is no regression: 518afbab told none in its one run.

**Cause,** by reading. The kernel sorts a frame by both its addresses, and its prefixes have no direction. So a chain's share pays for frames that the process then leaves out, and those that do not fit count as its lost records.

**Fix.** None was tried.

**Test.** `tests/finds/plane/neighbours_flood_takes_quiet_chains_room.py --towards`.
