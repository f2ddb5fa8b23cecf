# K10: In capture files, what a link does to all its traffic's padding or trailers reads clean, and is only named as `not judged`.

Status: fixed
Class: CLEAN

**Found by.** It was a stated limit of release 9bb1a7a.

**How it showed.** A change to a link header, a VLAN tag, padding, DSCP or ECN, or a TTL lowered to 2 or more, left its block clean on any link.

**Cause.** Honest links between two capture points change these fields, and the manual promises no finding for that. A
link that recuts, wraps or doubles everything writes the same file as a way of capturing does, and a merged frame no
longer holds its later segments' ids, so those parts cannot be mended from files.

**Fix.** Mended: a spoilt checksum on a packet that entered weak, and a trailer of over 64 bytes. A first try passed the
harm as health, and failed: a run that is all unhealthy hides it. It is now another digest.

Mended too: one packet's change on any link that has a capture at both ends. `LinkHabits` compares each of those fields, for whole packets and for pieces. A change that is not the link's habit makes the
block `not_captured`. It is no finding, since honest links mark ECN and choose among paths. So the earlier test, which asked for `tampered`, now asks for unknown contents.

Mended last: the first link without `--entry`. [The manifest lists the envelopes](../envelopes-in-the-manifest.md), and the same rule judges them.

What is left was taken for a limit. A link that changes a field in all its packets writes the same files as a router, and to doubt both is to doubt every routed capture. `verify` names each such habit, and the manual states it.
A second developer (a model) [agrees](../test-reviews.md#limits-of-capture-files). Manifests that were written before version 5 lack the evidence, and `verify` says so.

**Test.** `Accounting.K10_*`, `APacketThatEnteredWeakCanBeSpoilt`, `OnePacketsUncoveredChangeOnALinkIsNotVouchedFor`, `ALinksHabitExplainsNoOtherChange`, `OnePiecesUncoveredChangeIsNotVouchedFor` and `WhatALinkDoesToAllTrafficIsNamed`.

**Cost.** Honest blocks are `not_captured` if a link marks congestion in them, marks or routes under a tenth of its packets differently, or changes its route in the middle of a connection.

**Reopened.** A third model does not accept the limit. The files are the same as an honest link's, so no *finding* is possible. But "unknown" is, and `verify` has already found each habit when it prints `not judged`.
Nor need it doubt every routed capture: a router's TTL and link addresses can be accepted, and any other habit only if the user declares it. The live system works so, and calls another DSCP or VLAN `modify` even on a routed link.
On d532ee2e a link that moved all of 1,000 packets to the lowest class of service got clean blocks and exit 0, in 5 of 5 runs. With `--json` only stderr tells of it.

**Second fix.** A habit of changing marks or tags, or of lowering the TTL by more than a live routed link may (7), is `not_captured` unless `--link-changes` declares it. `verify` names the word that is needed.

**Its cost.** Captures whose marks or tags differ need the option, also where only the way of capturing differs. It holds for all links at once. A habit of changing addresses, padding or trailers needs no word, and is named as before.

**Its test.** `Around.K10_*`, and `tests/bugs/captures/remarked_link_reads_clean.py`, which failed before. The older tests of habits now declare all three.

**Reopened** by a second model, from reading. Marks, tags and long routes are mended, and the older tests are as strict with their declarations. But the last review let only a router's TTL and addresses pass undeclared. A link that adds a trailer to every frame, or rewrites the padding, is found and still reads clean. A word for those in `--link-changes` would mend it. No test shows what is left.
It was found as: "In capture files, what a link does to all its traffic's TTLs, marks or tags reads clean, and is only named as `not judged`."

**Third fix.** A link that gives frames new bytes after their packets needs `--link-changes trailers`, inside a mirror and in merged frames too. Zero padding and a right check sequence need no word. Nor does taking a trailer or padding off, as every router does.
A trailer of zeros was not seen at all, even on one packet, and now counts.

**Its cost.** A capture to which a packet broker adds trailers needs the word.

**Its test.** `Around.K10_NorMay*` fails without the fix. The older tests of habits declare all four words.

**Review of the tests,** by a second model. The older tests declare the new word too, and assert the same. The new one demands that nothing is clean without it.
