# N2763: The end of a hold overflowed a short shaper on the tagger's own host if that counted each packet's overhead, so packets were lost and the function was accused.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs of e71d1f7a, trying the fix of N2323.

**How it showed.** It breaks promises 1 and 4. A `tbf` of 30 Mbit/s had a limit of 1,600 bytes and `stab linklayer atm overhead 40`. A smooth flow of small packets lost 117 to 489 of about 170,000, in 5 of 5 runs.
All read `drop` at the function. With `carries = "none"` none was lost. With a limit of 3,000 and a burst of 4,096 it showed in 2 of 6. It is no regression: d532ee2e lost 347.

**Cause.** A spell charged a frame by its own length. That queue charges one of 58 bytes about 160.

**Fix.** A spell charges a frame at least what any shaper of its host does: with the overhead, least size and ATM cells of a size table or a `tbf`. A merged frame had the same mistake, and now pays for each packet's headers.

**Cost.** Shorter spells on such a host.

**Test.** `ShaperHarmTest.N2763_*`.
