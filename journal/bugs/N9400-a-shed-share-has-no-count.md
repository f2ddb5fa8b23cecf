# N9400: While a tap sheds one huge connection, heavy loss of it beside that tap gets no finding

Status: open
Class: CLEAN

**Found by.** A developer (a model), while designing [shed shares](../shedding-shares.md). It is a regression from 0.7.0 in one case.

**How it shows.** A tap is overloaded by one connection, and sheds it by name. The link above loses half of it. Nothing reads clean, and the tenant has `tap_overflow` records, but no drop is told.
If only that tap shed, 0.7.0 told what its count could not explain. Other connections' drops are now told, which were not.

**Cause.** A hop passes over the whole share, and compares no numbers. A keyed share needs none, since a link cannot aim at it. But it can guess that a huge connection is named, or make a victim's huge by flooding with its addresses and ports.
A function that may rewrite packets is passed over for every connection in the same way. And while any tap sheds, no link's forged errors are told.

**Tried.** Nothing was built. A sum of the two ends' counts is no proof: a count of merged frames is only an upper bound, and many lost packets have excuses of their own. It could mark the record `suspect`. A finding needs the named connection's entries to be parked, against a count of their own.

**Test.** `ShedShares.Open_N9400_*`.
