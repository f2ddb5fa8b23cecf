# F42: Unread exports took up to 2 GB of a gateway's memory

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** A tenant asked for 5,000 exports and read none.

**Cause.** Each holds a page until its client takes it. They counted neither as streams nor as unread answers.

**Fix.** A tenant has 16 exports under way on a gateway. 256 more wait and hold nothing, and further ones are a 429.

**Test.** `Claims.UnreadExportsHoldFewPagesAndOnlyTheirOwnTenantsTurn`.

**Cost.** A tenant's unread exports hold up its own others, for 30 s each at most.
