# H1202: An open incident's panel covers the warning that it is behind, and keeps its old counts.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Drop 20 packets and open that incident. Pause the gateway, drop 300 more, and resume.
- **Expected.** "Behind", then 320
- **Seen.** No warning is in view, and the panel stays at 20 and `info` where the API has 320 and `warning`
- **Cause.** `describeIncident` (web/detail.js) reads once, and the dialog covers `#freshness`

**What we did.** The panel reads its incident every 0.7 s, and has its own warning whenever the badge says behind or its last read is 2 s old.

**Test.** `Currency.test_*H1202_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
