# N898: on the page's overview, one lost packet hides a chain's gaps

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A chain lost one packet, and then its witness for 8 s. The page said "Only slight loss was found in the last hour", without "but not all is known".

**Cause.** The answer's doubt came from each chain's one worst standing, and a slight loss ranks above gaps.

**Fix.** Gaps are counted apart from the ranking.

**Test.** `test_a_slight_loss_hides_no_gap` in `tests/cli/page_claims_check.py`.

**Cost.** None.
