# U31: While group 0 has no leader, a chain with a new finding falls behind, and a restarted gateway serves no token.

Status: limit
Class: LATE

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**Why it stays.** The finding may come of [settings that have changed](../settings-lease.md), and the gateway [gets its tokens from group 0](../reads-without-group-0.md). [The manual](../../docs/reference/failures.md) states both.

A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
