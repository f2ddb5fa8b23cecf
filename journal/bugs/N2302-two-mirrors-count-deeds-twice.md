# N2302: On a link with two mirrors, each deed is still counted twice.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs, with f04d657a.

**How it showed.** verdicts.md: "Each deed is counted once". Ten drops and ten modifications ahead of two mirrors count as 37 packets, in 3 of 3 runs. With one mirror they count as 20 (1 run).
This is left of H211: before f04d657a they counted as 60 (1 run).

**Cause.** The fix of H211 tied halves only in pairs.

**Fix.** The half that counts has one echo from each of the other hops.

**Test.** `Excuses.N2302_N2306_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
