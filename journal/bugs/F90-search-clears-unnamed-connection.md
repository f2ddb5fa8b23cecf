# F90: A search cleared a connection that was altered among over 256 others, and left out its time in the pool

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** The page said "No finding names it" and "That is all".

**Cause.** Past 256 findings a block sums the rest under no connection, and address filters matched only named ones. That was the
ledger's rule, so the commands and the API had the fault too. And `/connection` gives a connection's own flows or the pool, never
both.

**Fix.** A finding of the pool or the strays that names no connection matches every address, and is among `/connection`'s
`findings`. The page says that it may be the connection's. A search for an address also lists the pool's tampered and unverifiable
blocks, through a new parameter `pool=true`. `/connection` has a note for a connection with its own flow too.

**Test.** `Claims.AFindingThatNamesNoConnectionMayBeOfAny`. `tests/cli/page_claims_check.py`, in Chromium:
`test_a_search_does_not_clear_a_connection_that_went_unnamed`, `test_a_search_shows_the_pool_beside_a_connections_own_flow`.

**Cost.** An address filter may return a block that was not the connection's. A look-up makes a fourth read, through the period's
tampered blocks, for a second at most. An index would be cheaper, but stored verdicts would not be in it.
