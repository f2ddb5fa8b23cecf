# N270: A search cleared a connection whose fragmented datagram was altered

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function altered the first fragment of a UDP datagram. `/connection` had no findings, and `observe --verdict
tampered` with all five flags said `no verdicts match`.

**Cause.** A fragment's finding has ports of 0. The filter, the index of findings and the page each compared ports exactly.

**Fix.** TCP, UDP or SCTP with both ports 0 matches every port. An IPv6 fragment that is named by an extension header matches
every protocol too. A look-up reads the index under both names, so what is already stored is found.

Naming a fragment by its datagram's ports was not tried. A later fragment has none, and may come first or alone.

**Test.** `Fragments.*`, and `test_a_search_does_not_clear_a_connection_whose_fragment_was_harmed` in Chromium.

**Cost.** A search also shows harm to the fragments of other connections between the same addresses. A look-up takes one more
seek.
