# U18: Two starved live runs each had one wrong verdict about a drop that was never traced.

Status: open
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Two starved live runs each had one wrong verdict about a drop that was never traced. The last eleven runs had none.

**How to see it.** `bench cluster --rate 16800 --chains 27 --servers 4 --repeats 0.01 --seed 202` on two cores; 205 with `--strays 10`

**Test.** None can show it. Both runs depended on how the machine starved them, neither kept a record, and their seeds have passed since.

**Run again** on d532ee2e, once each, on two cores of a busy machine: no violation, and 96% timely coverage. Nothing shows that the cause is mended.

**Its class,** by a study (a model). Both seeds passed when run again on two cores. The two verdicts were never reproduced, have no records, and are not shown to be right.
