# N940: after a step of the tagger's clock, the page's overview can say that there was no tampering

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A packet was altered while the tagger's clock was two hours slow, and the clock was put right. `since=1h` gave the incident, but the page said "Current" and "No tampering in the last hour".
A slow spell of 5 s after a rightly dated deed hid it from the overview too.

**Cause.** The page holds each date against the period again, so that old incidents leave the view. The overview goes by each chain's `latest` dates alone, and the ledger lowers those when a clock goes back.

**Fix.** The gateway says what lies in a period. A chain's view and the lists of incidents keep what it gave, whatever the date, for the period's length from when it came.
That first attempt left the overview, which now also reads the period's incidents and ranks a chain by those as well as by `latest`. It is green only once those reads are current and whole.

**Test.** `tests/bugs/clients/page_hides_tampering_after_step.py`, and in `tests/cli/page_claims_check.py`, `test_what_the_gateway_puts_in_a_period_is_shown_whatever_its_date` and
`test_the_overview_ranks_a_chain_by_what_the_gateway_puts_in_the_period`.

**Cost.** Three more reads every 0.7 s for each open overview. Near a step, the page can count an incident from before its period, as the API does.
The reads take the newest 1,000 tamperings and blackouts, 100 heavy losses, and 100 other losses and gaps. Past those, a chain's row goes by `latest` alone.
