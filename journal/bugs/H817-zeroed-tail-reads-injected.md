# H817: A pcap file that ends in zeros, as a file may after a crash, reads as hundreds of injected packets.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

4,096 zero bytes after a pcap's last frame are 256 inject. Cause: `CaptureReader::next_of_pcap` takes each 16 zeros for a frame. Proposed fix: a record with no time and no length is a cut-off end, or damage.

**What we did.** A file with a record of zeros is refused as damaged. We first read it as cut off there, which was wrong (N2420).

**Test.** `BadInput.H817_*`. The script that first showed it passes.
