# N773: a packet that was sent 1 to 4 bytes short reads as `modify` if only the exit keeps check sequences

Status: fixed

**Found by.** A tester (a model). The last release has it too.

**How it showed.** One untouched packet of 3,000 was `modify`. At 5 bytes short it was clean.

**Cause.** The check sequence filled the stated length, so the packet did not look cut, and N684's fix passed it by.

**Fix.** The last four bytes of any Ethernet frame are a trailer if they are its right check sequence. A link that puts one in place of a packet's last bytes has cut the packet, which is a change.

**Test.** `tests/bugs/captures/fcs_on_slightly_cut_packet_accused.py`.

**Cost.** One CRC for each Ethernet frame at each reading. With Boost's bytewise CRC a tester measured 2.84 s for 100,000 full frames, against 0.66 s. With zlib's it is 1.00 s, against 0.88 s for the same packets as raw IP.
