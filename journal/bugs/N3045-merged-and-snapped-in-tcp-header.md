# N3045: An honest link is accused if its capture is merged, and snapped inside the TCP header.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Promise 4. 400 segments were captured four to a frame, with a snap length of 48. They read as 100 `modify` and about 295 `drop` (3 runs of 3). With IPv6 a length of 64 or 68 does it. 518afbab has it too.

**Cause.** We only read it. `Recut` takes no frame that lacks a part of its TCP header, and `verify` refuses a capture only if it is snapped inside the IP header.

**Fix.** Without the whole fixed header no cut can be checked, and UDP had the same fault. `verify` now stops with the cause if a capture is snapped inside TCP or UDP headers, and it and another capture each have more such packets of some size. Recutting always gives that. A drop alone does not, and is still told.
We did not tile frames by a part of the header: under 13 bytes nothing says where the payload begins.

**Cost.** Such a capture is refused too if a link both drops and injects, in different sizes. It never had a clean block.

**Test.** `Captured.N3045_*` fails without the fix. The script that first showed the bug passes.
