# N4750: Among copies, the sieve can put off the proof of a drop, and a gap that follows then excuses it.

Status: fixed
Class: CLEAN

**Found by.** A reviewer (a model), who traced the histories in which the sieve changed a finding. ee3e5331's sieve chose its overtakers in the same way; we read that, and did not run it.

**How it showed.** In seed 5921 of `Sieve.ChangesNoFindingAndVouchesForNoHarm`, counting told a sure drop 0.5 s after it. With the sieve its limit came too late, a standstill began, and it got no finding. It was not vouched for.
In four other seeds a finding came later, and so had another kind or packet.

**Cause.** A packet is overdue 400 ms after three different later ones have come out. The sieve leaves the three newest of each tick to be counted, and it chose them among all that passed.
Some were copies, which count as one overtaker or as none. The true overtakers before them were sifted, so the limit stayed behind until other packets came.

**Rule.** The overtakers are chosen last, among the packets that nothing else keeps. Counting then sees each packet that could have been one of the three newest.

**Test.** `Sieve.N4750_CopiesTakeNoOvertakersPlace`, which fails without the rule, and the five seeds in `Sieve.N4750_NorInHistoriesThatOnceDiffered`.
