# N409: a NAT that stops translating a live TCP connection gets blocks of unknown contents, and no finding

Status: limit

**Found by.** A reviewer (a model), in the tests that changed with N400 to N403.

**How it showed.** [N395](N395-nat-stops-translating-udp.md)'s test had asked for a finding, and now accepts a doubt. Promise T20 asks for a finding.

**Cause.** Linux's NAT passes the packets that it finds invalid untranslated, and after a restart the witness may have learned a translation from a lookalike. It cannot tell either from a deed.

**Fix.** In part. A UDP datagram or a ping that leaves untranslated now reads `modify`, if three things hold. It is sound: whole, without options, and with the right length and checksums, so no NAT finds it invalid.
Its connection was translated in the last 2 s. And that translation is proved: before this packet entered, one left translated that no lookalike, held, forgotten or unseen, can have been.
N395's first fix lacked the first and the last, and accused honest functions.

TCP, UDP-Lite and fragments stay in doubt. A rule for TCP was worked out and not built: a segment at its receiver's last acknowledgement is inside any window. But Linux also translates segments that it ignores,
without learning from them, and judges SACK blocks. So a tenant with both ends could lead the witness's window away from the NAT's, and have it accused.

The case that is left cannot be a finding. A developer (a model) had a stock masquerading Linux router, with `nf_conntrack_tcp_loose=0`, lose its connections as a link went down and up.
The next segment, sound and in sequence, left untranslated. The witness sees just what it sees in the open test, and promise B7 forbids a finding for lost state.

Checked by a reviewer (a model) that did not write it. The manual lists it under [what cannot be checked](../../docs/reference/permissions.md#what-cannot-be-checked).

**Test.** `Translations.ANatMayNotStopTranslatingUdp` is back, and asks for the finding in both directions. `OneThatALookalikeMayHaveTaughtAccusesNobody` and `APacketFromBeforeTheFirstTranslationAccusesNobody` guard it.
`Open_N409_ANatThatStopsTranslatingTcpIsTold` shows what is left.

**Cost.** One more search for the first packet of each translated connection that is not TCP. Taking a NAT's rules away under UDP traffic reads `modify`.
