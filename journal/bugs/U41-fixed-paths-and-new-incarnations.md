# U41: An inline path cannot change in place, and a restore needs a new bundle on every machine and a new token for every tenant.

Status: limit
Class: OTHER

**Found by.** A model that listed what the documents and tests of 27175e74 admit.

**Why it stays.** Both were given up to close bugs: see [fixed-paths.md](../fixed-paths.md) and [incarnations.md](../incarnations.md). The manual states [the first](../../docs/reference/inline-taps.md#changing-a-path) and [the second](../../docs/reference/backup.md#restoring).

A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.
