# N5701: While a chain is only counted, two kinds of harm by a function get no finding.

Status: open
Class: CLEAN

**Found by.** A developer (a model), by reading the core while mending [N5407](N5407-count-sees-no-envelopes.md). Neither was run.

| A core tells `modify` if | The count |
|---|---|
| A function lowers a TTL steeply, and later ones use up the rest | Compares only the two ends of each hop. It tells a function that alone takes a TTL from over 8 to under 2. |
| A function that may cut packets spoils the checksum of a piece other than the last | Sees only last pieces. |

That time is not vouched for. **It is no limit,** since the tallies have every TTL and health.

**Not tried.** A filter of the names that fell steeply in each function, for the exit to look its dead packets up in. A spoilt piece could be an exit that takes no entry.

**Test.** None yet. `Envelopes.FunctionsCannotKillAPacketInSteps` has the first deed for a core.
