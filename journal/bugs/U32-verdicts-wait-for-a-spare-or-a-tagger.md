# U32: A chain has no verdicts while its verifier is dead and no spare is up, and a silent tagger's last 3 s have none until it is back.

Status: limit
Class: LATE

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**Why it stays.** No other edge server may get the chain's key ([K64](K64-standby-gets-keys.md)), and only the tagger has the end of its log. The manual states [the first](../../docs/reference/operations.md#where-chains-go) and [the second](../../docs/reference/networks.md#instances).

A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
