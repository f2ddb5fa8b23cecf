# N7350: A veth that was deleted while the tagger sized its spells counted as one with a ring.

Status: fixed
Class: OTHER

**Found by.** A developer (a model), with the tester's script of [P12](P12-interrupted-link-list.md), on the real programs of ebd9b0e1.

**How it showed.** While a veth pair came and went, the tagger logged its room 3 to 7 times in 20 s, in 9 runs of 12. No packet was lost, and no verdict was wrong.
Until the next look, spells were sized for a ring that was not there, which only makes them shorter.

**A wrong guess.** We feared that P12 was back, and the short queue forgotten. But each line had the same sizes, and the count was always odd: something that the line does not show went on and off again.

**Cause.** `find_room` lists the interfaces, and then asks each veth for its offloads. One that had gone gave none, and no segmentation offload is a sign of a ring.

**Rule.** A veth that gives no offloads, and whose name no longer has its index, makes the look incomplete, as an interrupted list does. So the room does not grow, and the tagger looks again.

**Test.** `ChangingHostTest.N7350_*`, which failed 10 times in 10 without the fix.
