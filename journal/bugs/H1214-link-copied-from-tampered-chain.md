# H1214: A link copied from a tampered chain's row later shows no tampering.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** With "the last 5 minutes", copy the link of a tampered chain's row. Open it 11 minutes later.
- **Expected.** The tampering, as the address bar's link gives
- **Seen.** "No packets in the last 5 minutes"
- **Cause.** `linkToChain` (web/route.js) has no `harmed`

**What we did.** A harmed chain's link carries `harmed`, as the address does.

**Test.** `Currency.test_*H1214_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
