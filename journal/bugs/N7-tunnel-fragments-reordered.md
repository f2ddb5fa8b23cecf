# N7: an inline tagger reordered a tunnelled connection whose large packets were fragmented

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** About 300 of 6,000 frames left after a later one of their connection, in the tester's run.

**Cause.** The tagger regroups a batch by size, and keeps the order between two addresses. A whole tunnel packet counted by its inner addresses, and a fragment
by the outer.

**Fix.** No packet of a chain passes one that may wrap another. Going by the outer addresses alone would still reorder a connection that moves between two
tunnels.

**Test.** `TapPumpTest.ATaggerKeepsATunnelsFragmentsInOrderWithItsWholePackets` failed before. The tester's script now reorders 0 of 6,000.

**Cost.** One more parse of each packet's headers. Tunnelled packets of mixed sizes make shorter trains. Neither was measured.
