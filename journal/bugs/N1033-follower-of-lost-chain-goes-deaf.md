# N1033: a follower says `current` and tells nothing after a restore loses its chain

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** `incidents --chain web --follow` ran through a restore that lost `web`. The chain was added again, and a packet was altered. The follower never told it.

**Cause.** The stream held the lost chain's id, which matched no chain of the tenant. A stream with no chain took its freshness from the tenant's whole feed.

**Fix.** The gateway ends the stream of a lost chain. The reader asks again by name, as after a gateway's restart. It then follows the chain that has the name now, or fails because there is none.
Keeping the stream open for an heir would have made the outcome depend on whether the connection happened to last.

**Test.** `tests/bugs/clients/follower_of_lost_chain_goes_deaf.py`.

**Cost.** Such a follower exits with an error, and must be started again once the chain is back.
