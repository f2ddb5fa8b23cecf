# N8350: after a move, a link that alters many packets has its further changes told as drops

Status: fixed
Class: WRONG

**Found by.** A test of [V1101](V1101-move-in-an-outage-hides-deeds.md)'s fix, in the simulator. No release has the bug.

**How it showed.** A link altered 150,000 packets in 5 s, across a restart. Only 131,259 were told as changes. About 18,500 read as sequels of `drop`, twice each, with `modify` under `or`.

**Cause.** [V1102](V1102-stalled-link-reads-inject.md)'s filter had every missing packet, also those whose altered form had come out. With 90,000 names in a checkpoint's 32 KiB it mistook 3 in 10 of the next owner's extra packets for lost ones that had turned up.
Those are never paired with a loss, so their entries read `drop` too.

**Fix.** A lone packet that is taken for altered is not lost, and stays out of the filter. That holds for those that were told so, and for the unnamed ones that a checkpoint pairs with an extra packet. A hop still knows the former by name while it has the room.

**Options that lost.** None of these was built. A larger filter only moves the limit. To prefer an entry of the extra packet's connection to the filter would bring V1102 back on a link that goes on losing.
To forget an altered packet's name at once would let its late original prove that others were overtaken.

**Cost.** Where a link both alters and holds one connection's packets, it is a guess which were altered. A held one that was taken so, and turns up after a move, reads as a sequel of `inject`, with `drop` under `or`. Those are no more than the link's extra packets.
A hop keeps the name of each altered packet once more, for 30 s and within its caps. We did not measure that.

**Test.** `HeavyHarm.V1101_SoIsALinkThatAltersEveryPacket` has the unnamed ones, and passes unchanged. `HeavyHarm.N8350_*` has those that were told: 73,637 of 76,000 read as changes without that half of the fix, and all but 61 with it. Those 61 each read as a drop and an injection, with `modify` under `or`. We did not trace them.
