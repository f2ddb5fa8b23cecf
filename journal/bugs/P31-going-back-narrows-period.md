# P31: Going back to all chains narrowed the period, so tampered chains read green.

Status: fixed
Class: WRONG

**Found by.** Two testers (models) of ee3e5331. Chain A was tampered with, and B minutes later. After a click on B's row and on "All chains", A read "No findings".

**Cause.** The fix of [H1214](H1214-link-copied-from-tampered-chain.md). A link carries the time of its harm so that it still shows it days later, and opening it made that time the period's start, even when the period began earlier.

**Rule.** A link's harm can only widen the period. The address keeps both, and the period reaches back to the harm once it has moved past it (`isWidened` in web/route.js).

**What lost.** Choosing between the two as the link is opened. The page does not yet know the gateway's clock then, and the browser's may be wrong.

**Test.** `Truth.test_P31_*` in `tests/cli/page_truth_check.py`. It fails on the former page.
