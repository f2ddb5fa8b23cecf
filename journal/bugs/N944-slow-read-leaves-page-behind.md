# N944: after one slow read, the page shows a current chain as behind

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** After one pause of the gateway, at a round trip of 500 ms, a lone tab said "Behind" for 41 to 45% of the time. Beside 100 other readers it did for 85%.

**Cause.** The first fix of [N895](N895-six-tabs-blind-the-page.md) took any read of over a second for a lack of connections, and never went back to a lasting stream.

**Fix.** Only a read that times out while the stream is heard throughout counts, and only for a minute. Both of the tester's scripts then gave 0%.

**Test.** `test_a_slow_read_costs_the_page_no_stream` in `tests/cli/page_claims_check.py`. The tester's scripts measure shares of time, so they are not in CI.

**Cost.** A sixth tab's reads stall for 5 s, and not 1 s, before it gives way.
