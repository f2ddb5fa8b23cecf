# N940: after a step of the tagger's clock, the page's overview can say that there was no tampering

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A packet was altered while the tagger's clock was two hours slow, and the clock was put right. `since=1h` gave the incident, but the page said "Current" and "No tampering in the last hour".
A slow spell of 5 s after a rightly dated deed hid it from the overview too.

**Cause.** The page holds each date against the period again, so that old incidents leave the view. The overview goes by each chain's `latest` dates alone, and the ledger lowers those when a clock goes back.

**Fix.** In part. A chain's view and the lists of incidents keep what the gateway gave for the period, whatever its date, for the period's length from when it came. The overview's answer and ranking are left.
They need the gateway to say which of a chain's latest incidents lie in a period, which is a new member of the API, or a further read of all tampering.

**Test.** `test_what_the_gateway_puts_in_a_period_is_shown_whatever_its_date` in `tests/cli/page_claims_check.py`. `tests/bugs/clients/page_hides_tampering_after_step.py` is expected to fail.

**Cost.** Near a step, a chain's view can show an incident from before its period, as the API does.
