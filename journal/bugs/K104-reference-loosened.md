# K104: the audit and the histories' reference were loosened by the code's author, and part of that is not reviewed

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** Part of the fall from 331 failing seeds to 26 was the checkers'.

**Judgement.** The audit's allowances as they stand, and the reference's two readings, each need a real lapse, pause or copy at that place and time,
which promises 3 and 4 allow. Two that this round added were too wide, and are narrowed ([test-reviews.md](../test-reviews.md)). The reference's four
earlier changes were not read.

**Test.** `DroppedTwin` plants wrong verdicts for the audit. No test shows what is left, which is a review.
