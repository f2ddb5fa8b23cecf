# F91: The web page showed stale or unknown things as good

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** Search results froze under "Current". With the ledgers paused, known tampering became "No tampering found". A
link for the provider later opened green. Swapped times, and times before the chain existed, were green.

**Cause.** A search was read once. Each poll replaced a chain's figures, even with none. The link held a relative period. Green
needed only a packet after the period's start.

**Fix.** Tampered results are polled, and every list says as of when it speaks. An answer without a chain's figures keeps those
that were known. While harm is shown the address holds when it began, and a tab that opens such an address shows from that time.
Swapped times are put in order on the page, and are a 400 in the API. A time with an end is green only once a clean block has been
found in it. An erased or lost time is never green.

**Test.** `tests/cli/page_claims_check.py`, in Chromium: `test_a_search_shows_tampering_that_comes_later`,
`test_an_outage_removes_no_finding`, `test_a_link_that_showed_harm_shows_it_later_too`,
`test_set_times_are_green_only_if_packets_were_checked_in_them`, `test_an_erased_or_lost_time_is_not_green`. Each fails on the old
page. Their gateway is scripted, so that the states hold still.

**Cost.** More polls: one a second for an open search, and incidents every 0.7 s instead of 1 s. A bookmark made while harm shows
opens from that harm on.
