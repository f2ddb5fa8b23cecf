# H903: Under an honest overload, thousands of packets read late_or_injected on links of a chain where no function may drop.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

**Promise.** docs/operations.md, Overload: "The tenant reads `tap_overflow` records for that time". docs/verdicts.md: `late_or_injected` is "An extra packet that may be an old one, which a function that may drop has let go."

**What happens.** On an honest chain where no function may drop, 900,000 packets/s give strays of thousands of packets that read `late_or_injected`, and name links such as `tagger>fw`.
ChainWitness's own overload is shown as a link's possible injection.

**Cause.** decide/counter.cc, near line 312, sets `forgot` for any hop that is past its cap. `Attribution::add_excused` (verify/attribution.cc) turns every `forgot` into `late_or_injected`, and counts its packets.

**Runs.** 2 of 2, and in four other runs. The control passed. 207f277 was not run.

**Fix.** Give `no_evidence` or the gap's own reason where the hop may not drop.

**Test.** `tests/finds/stress/overload_reads_late_or_injected.py`, which is expected to fail.
