# H1215: The count for the last two minutes covers less than that.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Send 1 packet/s for ten minutes
- **Expected.** About 120 "in the last two minutes"
- **Seen.** 78. On the overview the figure names no time, so one row read both "Unconfirmed" and "100% checked in full".
- **Cause.** web/summary.js and overview.js show `recent`, which spans one to two minutes

**What we did.** The sentence now says "one to two minutes", and the overview's figure says that it is of now.

**Test.** `Currency.test_*H1215_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
