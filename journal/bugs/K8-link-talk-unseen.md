# K8: A link can forge, alter or drop ARP and other link talk with no finding, unless the chain has `link_talk = false`.

Status: limit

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

**What is left is a limit.** This entry was "on a chain with a plain point, a link may inject, drop or alter IGMP, MLD, LLDP and the like unseen, and ARP too if the points have a `mac`", which is fixed. The title now has what remains. With that as the default, honest bridges would be accused, as above. [The manual](../../docs/reference/taps.md#link-talk) states it.
A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
