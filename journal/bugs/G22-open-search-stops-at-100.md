# G22: an open search stops at 100 blocks and says "That is all"

Status: fixed
Class: WRONG

**Fix.** A list that has stopped taking newer blocks, or has yet to catch up, is not whole. It says so, and has a button for more.

**Test.** `test_an_open_search_lists_every_block…` in `tests/cli/page_claims_check.py`.
