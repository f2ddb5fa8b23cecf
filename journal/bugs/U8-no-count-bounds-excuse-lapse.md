# U8: A witness's count of lost packets is spent again in each leg of its function.

Status: fixed
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

No count bounds the excuse of a lapse at a function that may drop, of an exit's failed sends or of a silent instance, and a witness's count is spent again in each leg. Promise 4 wants a proven bound.

**How to see it.** no test

**By part.** A function that may drop owes nothing, so its lapse hides no finding, and any packet that it kept may be the lost one: promise 3 wants them all doubted. The same holds for an exit's failed sends. Promise 4 sets no bound for a dead tap.
A second model agrees with these three. The legs were a true bug.

**Cause.** Each leg's log gets the tap's lapses, and each hop made its own count of them. So did each of the links that begin at one tap.

**Fix.** The core joins them into one count, which the matching lists under all those hops. A mirror keeps its own, since it gets a copy. A packet that is told only because another hop spent the count has that hop under `or`.
A class of copies, and the coarse accounts that take over in a flood, still get the whole count at each hop.

**Cost.** A few saved bytes for a shared count.

**Test.** `Excuses.U8_*`, in `decide_tests` and `verdicts_tests`. Both failed without the fix.
