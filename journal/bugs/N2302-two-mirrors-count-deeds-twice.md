# N2302: On a link with two mirrors, each deed is still counted twice.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md: "Each deed is counted once". Ten drops and ten modifications ahead of two mirrors count as 37 packets, in 3 of 3 runs. With one mirror they count as 20 (1 run).
This is left of H211: before f04d657a they counted as 60 (1 run).

**Cause.** Only read. `Matching::find_mirrored` pairs a link's half with only one mirror's, since it skips one that is `mirrored`.

**Test.** `tests/finds/networks/two_mirrors_count_deeds_twice.py`, which is expected to fail.
