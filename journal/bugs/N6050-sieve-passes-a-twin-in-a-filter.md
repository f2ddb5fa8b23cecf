# N6050: An honest function that may drop is accused of a late packet, if the verifier had the name of its twin only in a filter.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), by reading the sieve for its speed.

**How it showed.** A firewall blocks 10,000 packets and holds 21 others, and the verifier restarts. Each of the 21 leaves after 20 s, just after a copy has entered. The copies leave 28 s later, and 20 of them read `inject`.

**Cause.** The checkpoint had the held names only in a filter. Counting sees that such an exit may be the old packet, and recalls the copy. The sieve asked a function's lists, but not its filters, so it forgot the copy.
A chain also has filters with no restart, above 300,000 names. One with a kernel witness has so many in its first minute from 9,000 packets/s.

**Rule.** The sieve recalls each packet that such a function's filters may have. While they have failed and may have any, it recalls all, and the exits that the witness lists as unentered are still told.

**Cost.** A look-up in each filter for each packet, while there are any: [the figures](../forks-and-filters.md). Above 575,000 packets/s the names of a chain's first 33 s overfilled the filters, and then kept them full, which was [N6500](N6500-filters-stay-full.md).

**Test.** `OldPackets.N6050_*`, which failed without `nat`. `Filters.*` holds the quick look-up to the plain one. No test has failed filters, but one bench at 700,000 packets/s was exact.
