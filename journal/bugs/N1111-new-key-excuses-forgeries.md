# N1111: a new key excused 3 s of forgeries

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying to break the fix of [N1009](N1009-quicker-new-path-accuses.md). No release had it.

**How it showed.** A chain got a new key 10 s after its path had last changed. No tap had any trouble. Ten packets injected in the next 3 s got no finding, and ten altered ones read `drop`.

**Cause.** That fix looked 3 s back for a time when a tap had other settings. Each new version has such a time, even one that changes no hop.

**Fix.** A developer (a model) undid the fix of N1009.

**Test.** `tests/bugs/verdicts/dead_witness_excuses_other_function.py --key`, also with `--link`.

**Cost.** N1009 is open again.
