# F99: `verify` vouches for bytes that it never read

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** Any change was clean in a big-endian NFLOG pcapng, and in the later segments of a frame that states
the length of one. So were the missing bytes of an empty NFLOG record, a truncating mirror, and a file that states
neither wire nor snap length.

**Cause.** Only libpcap swaps NFLOG's attributes, and pcapng is read without it. Whatever followed the IP length was a
trailer. And a frame was snapped only on the file's word.

**Fix.** The parser tells NFLOG's byte order from the first attribute, which leaves the frame's bytes alone for `tag`. A
record with no packet is snapped. A tail of whole segments is made part of the packet. Any other tail of over 64 bytes
must be equal, or a habit, or the block is `not_captured`. A frame shorter than its IP length is snapped if no frame of
its interface or mirror is longer. Doubting every such frame had failed before: a public DNS capture has 15 honest ones.

The first version still read the partial frame as clean. It no longer matched its original, but then kept its own
identity, which is the digest of the first segment alone, and so equal to the original's. It now gets another.

**Test.** `Accounting.NflogIsReadInEitherByteOrder`, `Accounting.BytesCutWithoutAWordAreNotVouchedFor`,
`Accounting.BytesPastTheIpLengthCount`.

**Cost.** A file with an unstated cut is surveyed twice. A link that truncates only the longest packets, all to one
length, gets `not_captured` and not `modify`. A stored manifest of a big-endian NFLOG pcapng covered empty packets; its
entry is now refused, and must be tagged again.
