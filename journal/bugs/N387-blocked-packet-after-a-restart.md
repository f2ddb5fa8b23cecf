# N387: a blocked packet that comes out after its witness's restart can read `inject`

Status: open

**Found by.** A developer (a model), in the simulator, while fixing [N385](N385-late-packet-after-a-new-key.md). A tester (a model) showed the quiet cases on the real programs.

**How it showed.** A function blocks 200 packets a second. Its witness restarts 12 s after one of them, which comes out 8 s later and reads `inject`.
So does a quiet function's one held packet, if the restart is followed by a new key or by the verifier's restart.

**Cause.** The witness's memory is gone, and of the packets blocked over 3 s before, the verifier keeps only the last 1,024, and those only until 8,192 more are blocked. It has none of those if the chain has changed its verifier or its key
since, since a checkpoint lists no blocked packet.

**Fix.** None. Keeping all for 30 s was tried, and mended the case with one blocked packet. But it stops at 65,536 too, and the records count against the tenant's share of memory, past which a chain's
backlog is skipped. That was not measured under load, so the smaller bound was chosen. It would not help a new verifier either.

**Test.** `HeldPackets.Open_N387_*` and `tests/bugs/verdicts/held_packet_still_reads_inject.py`, expected to fail.

**Cost.** None.
