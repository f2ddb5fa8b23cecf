# N1090: a repeated `chain remove --file` succeeds while the tagger still runs the chain

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With the tagger paused, the first run exited 1. The second said "0 removed, 1 not there" and exited 0, and the teardown then read as about 1,000 drops.

**Cause.** N964's wait covered only the chains that the command itself had changed.

**Fix.** A list also waits for those of its chains that are still closing.

**Test.** `tests/bugs/kernel/repeated_removal_succeeds_early.py`.

**Cost.** None.
