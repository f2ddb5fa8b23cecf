# N3045: An honest link is accused if its capture is merged, and snapped inside the TCP header.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** Promise 4. 400 segments were captured four to a frame, with a snap length of 48. They read as 100 `modify` and about 295 `drop` (3 runs of 3). With IPv6 a length of 64 or 68 does it. 518afbab has it too.

**Cause.** We only read it. `Recut` takes no frame that lacks a part of its TCP header, and `verify` refuses a capture only if it is snapped inside the IP header.

**Test.** `tests/bugs/captures/merged_and_snapped_in_tcp_header_accused.py` is expected to fail, and passes with `--control`.
