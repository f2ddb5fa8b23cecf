# N120: a link on the receiver's own host could have a packet's checksum finished in the wrong place, which harmed it after the last tap, and it read clean

Status: fixed

**Found by.** A developer (a model), while fixing F69.

**How it showed.** A packet socket sends a frame whose bytes are as a sender leaves them, and tells the kernel another offset for its checksum. The tap logged a whole packet, and the device sent a spoilt one.

**Cause.** A program cannot read `csum_start` or `csum_offset`, so the tap worked them out from the bytes. The one helper that looks at those fields, `bpf_skb_change_tail`, cuts the frame if it succeeds.

**Fix.** Linux finishes [a copy](../asking-linux-how-it-cuts.md), and the tap logs the first 160 bytes as they came out. A checksum that went elsewhere leaves its own field unfinished, so the packet is a `modify`.
The same lie in a merged frame makes Linux refuse to cut it, and kills it. The copy shows that too, and that time's blocks are not clean.

Two narrow cases remain by reasoning: a checksum field past byte 160, which takes two tunnels, and the one packet in 65,536 whose unfinished field happens to be right.

**Test.** `CuttingTest.AChecksumThatIsFinishedInTheWrongPlaceShows`, `SoDoesOneFarInsideADatagramOfATunnel` and `AMergedFrameWhoseChecksumStartsInTheWrongPlaceIsNotVouchedFor` failed before.

**Cost.** Each frame that leaves work to a card is cloned at each point, and summed if it is one packet. Such a packet takes 160 more bytes of the ring. On a typical server (`bench cluster --attach kernel --rate 4200 --chains 7 --servers 1`,
two runs each on four cores of a busy machine) the programs took about 0.05 cores before and 0.12 after, of 0.25 and 0.3 in all.
