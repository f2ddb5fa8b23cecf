# H1217: A block's headline counts the harm on one hop alone.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Alter 2 packets of a block on one link and 3 on another
- **Expected.** Both in the headline
- **Seen.** "3 packets altered between ids and dpi"
- **Cause.** `aboutEachKind` (web/words.js)

**What we did.** A headline lists every place of its kind.

**Test.** `Currency.test_*H1217_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
