# H818: tag silently cuts the end off frames that are longer than the snap length in their pcap file's header.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md: `--out` has "all its frames, byte for byte". Whole frames of 1,514 bytes under a header that says 1,500 lose 14 bytes, with no warning. Cause: libpcap cuts them in `next_of_pcap`. Fix: read the records without it, as pcapng is.

**Fix.** The cause is as read. libpcap is given the header with a snap length of 0, which it takes for the most. `verify` reads such frames whole too.

**Cost.** None.

**Test.** `SnapLength.H818_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
