# K8: on a chain with a plain point, a link may inject, drop or alter IGMP, MLD, LLDP and the like unseen, and ARP too if the points have a `mac`

Status: fixed

Ended by [no-silent-exemptions.md](../no-silent-exemptions.md). Tests: `link_talk_is_unseen.py` and `LinkTalk.K8_*`. What follows is from before that.

**Found by.** The project's own manual, which states it as a limit.

**How it showed.** IGMP reports that the last link made reached the server, and no verdict told of them.

**Cause.** No tap logs these frames. An honest bridge makes IGMP queries, LLDP and spanning tree of its own, and absorbs or floods the rest, so logged they read as `inject` and `drop` on every idle chain.

**Fix.** None. The same frame from the same link is honest or not by its motive alone. Counting them at the exit and showing the count would tell a tenant something, and is a new feature. What they can do is
bounded: each must be for a group or a reserved address, or short, and a false ARP answer shows as a `modify` of the frames that it misleads.

**Tried** by a developer (a model), with a build whose taps log these frames. The test's three forged reports then read `inject`. But so did an honest network: two Linux bridges with IGMP snooping and a querier,
and a client that joined one group, gave 3 `inject` and 1 `drop` in 8 s. The unchanged build gave none. Such a bridge sends queries of its own and absorbs reports, so any rule that spares it lets a link
do the same. The change was not kept.

**Test.** `tests/bugs/kernel/link_talk_is_unseen.py`.

**Cost.** None.
