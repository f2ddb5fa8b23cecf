# G21: the next tenant in a tab sees the last one's chain and search

Status: fixed
Class: SECURITY

**Cause.** Each entry of the tab's history bears its visit in `history.state`. Enter in Firefox's address bar empties that, and an empty state was taken for a link from elsewhere.
A token that was withdrawn did not end the visit at all.

**Fix.** An entry is marked before a visit ends, and every 50 ms if its state is empty. A token that had worked and is then refused ends the visit, as signing out does.

**Wrong guess.** That `popstate` would tell of the navigation, as the HTML standard has it. Firefox fired nothing, and Back then showed the search. Hence the timer.

**Test.** `tests/cli/firefox_check.py`, which presses Enter in the real address bar, and fails on 207f277's page in both its cases; `test_a_withdrawn_token_ends_the_visit…` in `tests/cli/page_claims_check.py`.
