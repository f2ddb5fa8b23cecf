# K106: the suite's seeds and histories are a sample that passes, and larger samples fail

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** CI plays seeds 1 to 300, and one pair of events in 200.

**Judgement.** A fixed sample is right for CI, but is no evidence that the rest pass. The larger ones were not run for this review.

**Test.** None of its own. `simulate --seeds 20000` and `CW_HISTORIES=10 build/verify_tests` show it, and take too long for CI.
