# V1102: an honest link that stands still, and then empties its queue, raises a critical incident for injection

Status: open
Class: WRONG

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** After 13 s of 12,000 packets/s, the queue's 1,000 packets read `inject`. After a drain, 9 s of 1,000 packets/s were enough.

**Cause.** The matching keeps 100,000 missing packets, and a checkpoint about 800. A forgotten one that turned up was a sequel of `inject`, which is critical.

**Fix.** A hop puts the lost names that it has no room for into a filter (`decide::LostFilter`), and a checkpoint has 32 KiB for that. An extra packet that its hop knows by name or by that filter, and the matching does not, is told as a sequel of `drop`, with `inject` under `or`.
It is never paired with a later loss as a `modify`. Each name serves once, so a replay of such a packet is still an injection.

**Options that lost.** To say nothing of it, as the tester's trial did, would hide a real injection whenever the filter is mistaken. To excuse it would let a lossy link inject with only a doubt.

**Cost.** A checkpoint's filter mistakes 1 in 400,000 other packets with 7,000 lost names. At first it took any number, and then hid injections ([N8085](N8085-move-after-outage-hides-injection.md)). Now it takes 16,384, so this bug is left for the rest: [N8351](N8351-stall-amid-many-losses-and-a-move.md).
Packets that are told as altered do not count as lost ([N8350](N8350-altered-packets-fill-the-lost-filter.md)).
Checkpoints of a lossy chain grow by up to 32 KiB for each lossy hop.

**Wrong guess.** With 24 bits a name, one of 4,370 changed packets was mistaken, and the drop that it left over made the next 2,875 changes sequels. A short list now has 36.

**Test.** `Stall.V1102_*`. `tests/bugs/limits/stalled_link_reads_inject.py` gave no injection and no critical incident.
Three older tests asked for the late packets as `inject`. `NextOwner.MoreLate*` now asks for `drop`, and `Floods.N7400_*` and `VeryLatePacket.N7403_*` count sequels to know that their case arose.
