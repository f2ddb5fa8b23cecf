# N5701: While a chain is only counted, two kinds of harm by a function get no finding.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), by reading the core while mending [N5407](N5407-count-sees-no-envelopes.md).

| A core tells `modify` if | The count |
|---|---|
| A function lowers a TTL steeply, and later ones use up the rest | Compared only the two ends of each hop. |
| A function that may cut packets spoils the checksum of a piece other than the last | Saw only last pieces. |

Mending it showed two more. A function that may drop could harm a packet unseen if it held it for 100 ms first, or if it also translates and had a packet inside at the checkpoint.

**Fix.** The count [follows steep falls, and checks each piece](../counting-through-changes.md#harm). A filter recalls how a held packet came, and the witness rules out an old twin.

**Test.** `Envelopes.N5701_*`, `HarmedPieces.N5701_*`.
