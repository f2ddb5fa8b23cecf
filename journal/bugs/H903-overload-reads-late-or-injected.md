# H903: Under an honest overload, thousands of packets read late_or_injected on links of a chain where no function may drop.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** On an honest chain where no function may drop, 900,000 packets/s give strays of thousands of packets that read `late_or_injected`, and name links such as `tagger>fw`.
ChainWitness's own overload is shown as a link's possible injection.

**Cause.** An extra packet that was excused by the cap was marked as one that a function may have let go, at any hop.

**Fix.** Only a hop that may drop marks it so. At a link it reads `no_evidence`, and only if it is among the names that were left out.

**Test.** `Excuses.H903_U7_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
