# N3041: In a capture made by ERSPAN, a link that adds an MPLS label reads clean, and one that keeps a VLAN tag does not.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** captures.md says that an undeclared change of tags is `not_captured`. With the exit mirrored, an added label left 23 or 24 blocks clean, and an unchanged VLAN tag left none (3 runs of 3).
518afbab has the first half. The second is a regression from K10's fix, and `--link-changes tags` should get round it.

**Cause.** `Uncovered::of` hashes the labels from the start of the captured frame, and only if the packet's Ethernet header is there. So a mirrored frame seems to have none.

**Fix.** `captures/labels.h` hashes the tags and labels of every layer that was on the link, so inside a mirror, a tunnel or a cooked frame too. Two more cases of the kind showed in the test and are mended: a label that was added inside a tunnel at one end, and one in a capture of merged frames.

**Cost.** An ordinary Ethernet frame's hash is as before. A released manifest of mirrored, cooked or tunnelled frames with tags has another. Without `--entry` it needs `--link-changes tags` if the link also changes addresses.

**Test.** `Around.N3041_*` fails without the fix. The script that first showed the bug passes.
