# Q46: With a standby and one loss a second, the chain is behind in 150 of 150 reads, by 3.3 s at the median against 0.8

Status: open
Class: LATE

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Q24** (B16, T2): `Reader::set_tenant`. **Q29** (B27), **Q32** (B8): `Attribution::check_labels` for the second. **Q33** (V24): `MissingPackets::pair`. **Q46** (B12): `Lane::advance` has the shorter limit only if `is_switched`. **Q50** (V16). *Fix:* as their rows say.

**Plan,** which is untried. Apply N5301's rule to every stage: leave out an instance that has had no packet lately, with N5754's guard.

**Test.** None in this repository fails for it yet.
