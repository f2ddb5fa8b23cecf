# F69: a link kills packets by spoiling a checksum or a length, and they read clean with default offloads

Status: fixed

**Found by.** A tester (a model), in the first check of `9bb1a7a`.

**How it showed.** No packet of a flow arrived, and its blocks were clean.

**Cause.** To finish a checksum or cut a frame, a tap wrote every length and checksum anew, and never read the old ones.

**Fix.** A tap finishes one checksum, from what its field holds, as a card does. A merged frame is checked first: with a wrong checksum, seed or UDP length, each piece gets a wrong
checksum, and with a wrong IP length it is logged whole. The outer headers of merged datagrams and of trains are checked in the same way. The wrong checksum is written
afresh and not by a fixed change, which a link could undo beforehand. SCTP's and GRE's unfinished checksums are now finished too, by their RFCs and not against Linux.

**Test.** `FramesTest`, and `tests/bugs/kernel/spoilt_checksum_seed_reads_clean.py`.

**Cost.** A guest that leaves the IP checksum of a merged frame wrong reads as `modify` at the link that cuts and so mends it. Being lenient at the tagger would accuse the link to a
function on the same host instead. A link that lies to the kernel about where a checksum is, and not in the bytes, is N120.
