# U8: No count bounds the excuse of a lapse at a function that may drop, of an exit's failed sends or of a silent instance, and a witness's count is spent again in each leg.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

No count bounds the excuse of a lapse at a function that may drop, of an exit's failed sends or of a silent instance, and a witness's count is spent again in each leg. Promise 4 wants a proven bound.

**How to see it.** no test

**By part.** A function that may drop owes nothing, so its lapse hides no finding, and nothing says which packets to doubt. The same holds for an exit's failed sends. Promise 4 sets no bound for a dead tap. The legs are a true bug: the matching would need one count for several hops. That was not tried.

**Test of what is open.** `Excuses.Open_U8_*`, for the legs.
