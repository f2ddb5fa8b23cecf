# N3041: In a capture made by ERSPAN, a link that adds an MPLS label reads clean, and one that keeps a VLAN tag does not.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** captures.md says that an undeclared change of tags is `not_captured`. With the exit mirrored, an added label left 23 or 24 blocks clean, and an unchanged VLAN tag left none (3 runs of 3).
518afbab has the first half. The second is a regression from K10's fix, and `--link-changes tags` should get round it.

**Cause.** `Uncovered::of` hashes the labels from the start of the captured frame, and only if the packet's Ethernet header is there. So a mirrored frame seems to have none.

**Test.** `tests/bugs/captures/tags_inside_mirror_misjudged.py` is expected to fail, and passes with `--control`.
