# N264: in capture files, an honest NAT was accused if packets were cut up before they reached it

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** An entry with TSO frames and one resend gave `modify`. A datagram that was in fragments before the NAT gave `modify` and two `inject`.

**Cause.** The entry's packets were put inside the function, and not the frames that its own input capture held.

**Fix.** The capture before a function with `nat` or `normalize` now hands over its recut frames, and a packet has left once all of its frames have. The tester's random traffic then showed three more things. A packet of which an earlier firewall had blocked a segment never completed. Identical frames of different packets were confused (`Twins`). And the function seemed to hold a second of future traffic, so a NAT is now given only as much as a frame needs. A normalizer still gets all, since it would tie a packet to a lookalike. Reading this code also showed that F46's second fix let a piece's unfinished checksum spoil its packet.

**Test.** `BeforeANat.*`, and `tests/bugs/captures/nat_after_recut_accused.py`.

**Cost.** Those frames are kept for up to 4 s, beside the 256 MiB of packets. A normalizer that changes some of a packet's frames, after it has let an earlier one out unchanged, is not followed; that was reasoned, and not tried.
