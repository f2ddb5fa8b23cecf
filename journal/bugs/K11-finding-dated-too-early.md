# K11: A finding is dated before a time up to which its list had been called complete

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** Simulator seed 486204; the reviewer (a model) traced it.

**Cause.** The findings of a lost log's open blocks become strays, and only those were not made to last until the time that readers had been
told.

**Fix.** They are, and the date is never moved back.

**Test.** `HomelessFindings.OfALostLogLastUntilTheListWasCalledComplete`. It uses the new `Judge`, so it was not run on the old code.

**Cost.** None.
