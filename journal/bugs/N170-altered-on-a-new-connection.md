# N170: a function with `nat` and `normalize` can, rarely, alter a packet and keep its block clean, while the finding goes to the strays

Status: open

**Found by.** A developer (a model), in story 3403 of `SeededPermissions`. The code from before this round's last changes to ties fails it too.

**How it showed.** The function altered a server's TCP segment. The finding was a stray `inject` or `modify`, named by the translated connection, and the
pool's block was clean. The witness restarted 0.9 s later.

**Cause.** Not traced.

**Fix.** None.

**Test.** None yet. `CW_SEEDS=1 CW_FIRST_SEED=425 verdicts_tests --gtest_filter='*OneDeed*/3'` shows it. It needs a played story.

**Cost.** None yet.
