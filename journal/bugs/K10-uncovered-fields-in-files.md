# K10: `verify` on captures misses what a link does to all traffic and, without `--entry`, changes to uncovered fields on the first link


Status: open

**Found by.** It was a stated limit of release 9bb1a7a.

**How it showed.** A change to a link header, a VLAN tag, padding, DSCP or ECN, or a TTL lowered to 2 or more, left its block clean on any link.

**Cause.** Honest links between two capture points change these fields, and the manual promises no finding for that. A
link that recuts, wraps or doubles everything writes the same file as a way of capturing does, and a merged frame no
longer holds its later segments' ids, so those parts cannot be mended from files.

**Fix.** Mended: a spoilt checksum on a packet that entered weak, and a trailer of over 64 bytes. A first try passed the
harm as health, and failed: a run that is all unhealthy hides it. It is now another digest.

Mended too: one packet's change on any link that has a capture at both ends. `LinkHabits` compares each of those fields, for whole packets and for pieces. A change that is not the link's habit makes the
block `not_captured`. It is no finding, since honest links mark ECN and choose among paths. So the earlier test, which asked for `tampered`, now asks for unknown contents.

What is left cannot be seen in the files. Without `--entry` nothing holds those fields as they were sent. A link that changes them in all its packets writes the same files as a router.
Where a link rewrites every frame's addresses or trailer, see N576.

**Test.** `Accounting.APacketThatEnteredWeakCanBeSpoilt`, `OnePacketsUncoveredChangeOnALinkIsNotVouchedFor`, `ALinksHabitExplainsNoOtherChange` and `OnePiecesUncoveredChangeIsNotVouchedFor`.
Expected to fail: `Accounting.Open_K10_WithoutAnEntryOnePacketsDscpOnTheFirstLinkIsNotVouchedFor`.

**Cost.** Honest blocks are `not_captured` if a link marks congestion in them, marks or routes under a tenth of its packets differently, or changes its route in the middle of a connection.

**Since.** `verify` names each thing that a link does to all its traffic, and says that it could not compare the first link without `--entry` (`Accounting.WhatALinkDoesToAllTrafficIsNamed`).
The first half is a limit, since the files are those of an honest router. The second is not: sums of each uncovered field for each run of the manifest would show one packet's change. That needs a new manifest format, and was not begun.
