# H414: The burst at the end of a hold overflows the 256-packet ring of a veth with GRO, so up to a tenth of the packets are lost and the function is accused.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** 4, "ChainWitness's own overload or losses never read as tampering". CHANGELOG.md: "None is lost when the tagger is killed, paused or late, or in a surge".
- **What happens:** The function's veth has GRO on, and the host's end has its segmentation offloads off. At 36,000 packets/s in bursts, about 33,500 of 360,000 are lost, and read `drop` at `fw`. With nothing held, none is lost.
- **Cause:** A spell lets up to 512 wire packets go in one run (`kMostPackets`, gate_layout.h), which is sized for the CPU's backlog. A veth in that mode has a ring of 256 instead, which the same CPU empties only afterwards.
  Native XDP, which kernel-tagger.md recommends, uses the same ring; that was not run.
- **Runs:** 3 of 3. **207f277:** no.
- **Fix:** End a spell well under 256 wire packets, counting the frame that joins. Or let it go in portions.

**Test.** `tests/finds/plane/release_overflows_veth_ring.py`, which is expected to fail.
