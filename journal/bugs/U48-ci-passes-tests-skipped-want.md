# U48: CI passes with tests skipped for want of root, SCTP, BIG TCP, Linux 6.6 or the shared captures, since only make test-unskipped fails on a skip.

Status: open
Class: TEST

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

CI passes with tests skipped for want of root, SCTP, BIG TCP, Linux 6.6 or the shared captures, since only `make test-unskipped` fails on a skip.

**How to see it.** `git grep GTEST_SKIP`

**Test.** None can be expected to fail: it is a gap in CI, and no fault of the product's.
