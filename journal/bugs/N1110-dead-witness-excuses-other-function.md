# N1110: one witness's outage excused another function's tampering

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying to break the fix of [N1008](N1008-cut-off-witness-feeds-moved-function.md). No release had it.

**How it showed.** A chain got its functions after it was added. While its first witness was down, the third function injected 10 packets, which got no finding.
Just after the third witness restarted, 10 packets that the first function altered read `drop`, though they were delivered.

**Cause.** That fix let the witness of any changed function excuse extra packets at any other, even one that it had never fed. A function that was merely inserted counts as changed for ever.

**Fix.** A developer (a model) undid the fix of N1008.

**Test.** `tests/bugs/verdicts/dead_witness_excuses_other_function.py`, also with `--modify`.

**Cost.** N1008 is open again.
