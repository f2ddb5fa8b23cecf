# N5: forged packets that a paused kernel exit misses leave no verdict at all

Status: fixed

**Found by.** A tester (a model), in this round's first session.

**How it showed.** The exit's ring was full when a link injected 20 packets. The chain was current, and its last verdict ended 5 s earlier.

**Cause.** A record was given only where both the tagger and the exit had missed packets.

**Fix.** Every time in which any tap passes packets unlogged gets a `tap_overflow` stray of no packets, which raises an incident. Capture files are as before.

**Test.** `UnloggedSpells.WhatAnyOneTapDidNotLogGetsOneRecord`. The reference of the `Histories` tests called such a record causeless. It now accepts one only for an unlogged lapse of that
chain and tap, and demands one for each packet that was not logged.

**Cost.** Up to two more verdicts a second for each side that overflows.
