# N3442: In a cooked capture, a link that changes one frame's VLAN priority or type of tag reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 1b44f9ba.

**How it showed.** captures.md: a link's change to a tag must be a habit, or the block is `not_captured`. The exit's capture was cooked, and held the whole tag. One frame's priority went from 0 to 1, and its block was clean (3 runs of 3).
So it was when the tag's type became 802.1ad (1 run). Another VLAN number is seen.
73ce32a2 doubts every tagged frame of a cooked capture, so this is new with [N3041](N3041-tags-inside-mirror-misjudged.md)'s fix, in e3e32705. 518afbab has it too.
The other side of it is a doubt: an honest link whose tags have a priority, or are 802.1ad, is all `not_captured`.

**Cause.** Without an Ethernet header, `hash_labels` makes each tag up from its VLAN number, as 802.1Q with priority 0.

**Test.** `tests/bugs/captures/cooked_tag_priority_clean.py`.

**Fix.** The tags are hashed as they were captured, behind any link header that has an address. The trial patch left out the two kinds of switch tag, which had the same fault. The script was the expected failure.
