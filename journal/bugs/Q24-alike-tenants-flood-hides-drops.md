# Q24: A flood of `acme` at a paused witness hides 20 of 20 drops of `tenant45037`

Status: open
Class: CLEAN

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Q24** (B16, T2): `Reader::set_tenant`. **Q29** (B27), **Q32** (B8): `Attribution::check_labels` for the second. **Q33** (V24): `MissingPackets::pair`. **Q46** (B12): `Lane::advance` has the shorter limit only if `is_switched`. **Q50** (V16). *Fix:* as their rows say.

**Plan,** which is untried. Number a tap's tenants, in place of 15 bits of an unkeyed hash in Reader::set_tenant.

**Test.** None in this repository fails for it yet.
