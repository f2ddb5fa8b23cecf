# N7102: On a quiet chain, a finding about one of several copies may have a range that lacks the harmed copy's block.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), in seed 7100000037696 of [a sweep](../a-hundred-thousand-seeds.md) of ebd9b0e1.

**How it showed.** A firewall blocked one of three tries, and the link below changed the second's envelope. The finding was in the first try's block, with no range. The harmed block read `identical_copies`.

**Cause.** A range has the blocks that are doubted, and waited 500 ms for later ones. That is enough where other packets overtake a missing one. With none, its doubt comes only after 3 s.

**Fix.** It also waits while the core has yet to decide a packet that was sent by the finding's end.

**Cost.** Such a finding's block, on a quiet chain, may get its verdict up to 3 s later.

**Test.** `AlteredRetries.N7102_*`. Without the fix, 8 of its 48 stories failed.
