# U3: A finding's range ended in a clean block in one simulated seed.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A finding's range ended in a clean block in one simulated seed. Not traced. A reviewer asked for an entry; N1426 took only the other seed.

**How to see it.** Run once: `simulate --seed 9006004067` passes, but seeds have moved (K106)

**Test.** None yet.

**Since.** None of the 39,000 fresh seeds of [U13](U13-27-100-000-fresh-simulated.md) had a range that was too wide. The first was never traced, so nothing shows that it is mended.
