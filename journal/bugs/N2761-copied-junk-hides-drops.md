# N2761: A link's junk of 8 Mbit/s, if it has copies and a later hop drops it, makes the verifier skip, and drops beside it go untold.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of e71d1f7a, trying the fix of H901. It is what is left of that bug.

**How it showed.** It breaks promise 4, and the manual's "tampering beside it is still found". For 30 s the first link injected 18,000 small packets a second, each one twice, and the last link dropped them.
The verifier logged "cannot catch up", and 12, 14 and 15 of the function's 60 drops were told, in 3 of 3 runs. With as much junk and no copies, all 60 were. It is no regression: d532ee2e told 17.

**Cause.** Only read. `Teller::is_lost_junk` counts a missing packet only if it is `lone`, so each copy is still matched and named.

**Test.** `tests/finds/plane/copied_junk_hides_drops.py`. A much faster core might keep up.
