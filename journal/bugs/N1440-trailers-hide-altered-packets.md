# N1440: on a chain with many trailers, a function's altered and injected packets were only doubted

Status: fixed

Class: WRONG

**Found by.** A developer (a model), with `tests/live_check`, whose packets all have trailers. At 3,000 packets/s three deeds of a DPI read `tap_overflow`. On every chain, its modifications were `explained_by` `trailer`, which the schema did not list.

**Cause.** A witness remembers each trailer with its packet's data. Once its table had pushed out any of the last 33 s, a miss was a doubt, even at a function that may hold a packet for only 3 s. And every miss was put down to the trailer.

**Fix.** Without `may_drop`, only what was pushed out in the last 6 s raises a doubt. A trailer that entered with other data explains nothing. The schema lists all five permissions.

**Test.** `Trailers.N1440_AFloodOfThemHidesNoAlteredPacket`.
