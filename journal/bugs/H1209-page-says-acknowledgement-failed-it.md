# H1209: The page says that an acknowledgement failed, and it is then saved.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Pause the gateway, acknowledge, wait 6 s, and resume
- **Expected.** The outcome is called unknown, and then shown
- **Seen.** "Cannot acknowledge it", though it is saved
- **Cause.** A timeout is taken for a refusal

**What we did.** Only a 4xx is a refusal. After anything else the page says that the outcome is not known, and the panel shows the note if it was saved.

**Test.** `Currency.test_*H1209_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
