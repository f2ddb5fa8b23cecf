# H1216: In a stall, a green answer and coverage figures stay beside the warning.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Pause the gateway with the overview and a chain open
- **Expected.** All text changes with the badge
- **Seen.** "No tampering" stays green for up to 2.5 s after "Behind", and coverage figures for the whole stall
- **Cause.** overview.js redraws every 2 s, and trusts the last answer's freshness

**What we did.** The badge is the one source: when it turns, the answer and the figures are redrawn in the same step, and neither may claim to be current.

**Test.** `Currency.test_*H1216_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
