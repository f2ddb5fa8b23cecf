# N1426: with small logs, a modified copy can read `drop` with no other reading

Status: open
Class: WRONG

**Found by.** A developer (a model), in 1 of 4,800 simulated seeds: 9106004659 with `--small-logs`. The link and the connection are right.

**Cause.** Not traced. In the same sweep, a finding's range ended in a clean block in seed 9006004067. That seed passes since later changes, which may only have moved its events.

**Test.** `Simulations.Open_N1426_ListAModificationAmongCopies`.

**A later sweep** of 6,000 fresh seeds had this again in 2773166784002389. It also had a deed told twice in 2773166784002622 and 2773166784004297, which are not traced either.
