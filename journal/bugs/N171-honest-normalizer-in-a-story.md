# N171: an honest function with `normalize` and `reject` can, rarely, get a `modify`

Status: open

**Found by.** A developer (a model), in story 2382 of `SeededPermissions`. The code from before this round's last changes to ties fails it too.

**How it showed.** One packet of a server's TCP connection, in the chain's first block, before any fault.

**Cause.** Not traced.

**Fix.** None.

**Test.** None yet. `CW_SEEDS=1 CW_FIRST_SEED=297 verdicts_tests --gtest_filter='*AnHonest*/6'` shows it. It needs a played story.

**Cost.** None yet.
