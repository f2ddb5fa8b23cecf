# K4: if a joined packet was harmed, only one of its blocks was told

Status: fixed

**Found by.** The project's own manual, which stated it as a limit.

**How it showed.** The other block was clean.

**Cause.** A missing packet had one home, and the second overwrote the first.

**Fix.** It has a home for each block whose bytes it holds, and each is told.

**Test.** `HarmedPieces.AJoinedPacketIsToldInEachBlockThatItHoldsBytesOf`, and `SeededPermissions`.

**Cost.** One lost packet counts once in each block that it harmed.
