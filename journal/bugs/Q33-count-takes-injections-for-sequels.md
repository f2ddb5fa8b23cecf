# Q33: In a count, 100 injections read `packets: 0`, 10 s after 100 unrelated drops

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 2 of 2 runs, and its control passed 2 of 2.

**Q24** (B16, T2): `Reader::set_tenant`. **Q29** (B27), **Q32** (B8): `Attribution::check_labels` for the second. **Q33** (V24): `MissingPackets::pair`. **Q46** (B12): `Lane::advance` has the shorter limit only if `is_switched`. **Q50** (V16). *Fix:* as their rows say.

**Plan,** which is untried. Pair a count's halves by name where it has them, and by time only for changed packets.

**Test.** None in this repository fails for it yet.
