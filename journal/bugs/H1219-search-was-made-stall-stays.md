# H1219: A search that was made in a stall stays behind.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Search while the verifiers are paused, then resume them
- **Expected.** The lists recover
- **Seen.** Two stay "behind" under "Current", one with no button
- **Cause.** web/search.js reads only the tampered list again

**What we did.** A list whose first answer was behind is read anew once the gateway is current.

**Test.** `Currency.test_*H1219_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
