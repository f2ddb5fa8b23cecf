# F100: a zeroed checksum on a large packet is clean, and so is a forged ARP beside a lowered TTL

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** One 8,000-byte segment with a checksum of 0 was clean. An ARP after one packet with a lower TTL was
taken for another subnet's.

**Cause.** Two guesses from a single packet: an oversized frame needed no habit to be unfinished, and the last packet's
TTL said whether a router lay between.

**Fix.** An oversized frame needs the same habit as any other. A router is believed only if under an eighth of the
capture's packets have the TTL that their addresses have in the reference, and a matched packet bears that out.

**Test.** `Accounting.OneZeroedChecksumOnALargePacketIsFound`, `Accounting.OneLoweredTtlIsNoRouter`.

**Cost.** A table of up to 65,536 counts for each capture.
