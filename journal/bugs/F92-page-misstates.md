# F92: The web page misstated counts, hops, blocked blocks and `address:port`

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** Set times counted packets from outside them. A wholly blocked block read "Every function saw these packets".
The headline gave one hop for each kind. `address:port` matched across ends.

**Cause.** The page sums whole incidents, had one text for every clean block, and showed only the worst place. The API's `ip` and
`port` each match either end.

**Fix.** A count says "up to" if an incident reaches outside the time. An exact count would need every verdict of the incident.
Blocked blocks have their own words, and the headline has every place. The page keeps only rows with the address and port at one
end; the API stays as documented, since `--ip` of a client with `--port 53` is useful.

**Test.** `tests/cli/page_claims_check.py`, in Chromium: `test_counts_that_reach_outside_the_time_say_so_and_every_hop_is_told`,
`test_a_blocked_block_was_not_seen_by_every_function`, `test_an_address_and_port_are_of_one_end`.

**Cost.** None.
