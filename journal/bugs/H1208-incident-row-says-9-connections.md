# H1208: An incident's row says 9 connections where 40 were hit.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Drop 50 packets of 40 connections
- **Expected.** "and 38 more", or no number
- **Seen.** "and 7 more"
- **Cause.** `someOf` (web/rows.js) counts "several connections" as one

**What we did.** A finding with no connection stands for any number, so the row says "and others".

**Test.** `Currency.test_*H1208_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
