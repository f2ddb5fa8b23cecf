# N684: a kept Ethernet check sequence after a packet that was sent cut short reads as `modify`

Status: fixed

**Found by.** A tester (a model), as a lead, on a public capture.

**How it showed.** 15 ICMP frames that are shorter than their IP length were `modify` if only the exit kept check sequences.

**Cause.** The packet's stated length reaches past the frame's end, so the check sequence was taken for four more bytes of it.

**Fix.** As for a frame that is not IP, the last four bytes are a trailer if they are the right check sequence.

**Test.** `tests/bugs/captures/fcs_on_cut_packet_accused.py`.

**Cost.** One CRC for each Ethernet frame that is shorter than its IP length, so for most frames of a snapped capture.
