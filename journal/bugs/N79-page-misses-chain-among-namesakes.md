# N79: The operator's page said "You have no such chain" for a tenant's link

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A thousand older chains of other tenants had the same name.

**Cause.** The view read only the first page of that name.

**Fix.** It reads from the chain's id, or with no id to the last page.

**Test.** `tests/cli/page_claims_check.py`, in Chromium: `test_the_operator_finds_a_chain_among_a_thousand_of_its_name`.

**Cost.** None.
