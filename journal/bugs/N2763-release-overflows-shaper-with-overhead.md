# N2763: The end of a hold overflows a short shaper on the tagger's own host if that counts each packet's overhead, so packets are lost and the function is accused.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of e71d1f7a, trying the fix of N2323.

**How it showed.** It breaks promises 1 and 4. A `tbf` of 30 Mbit/s had a limit of 1,600 bytes and `stab linklayer atm overhead 40`. A smooth flow of small packets lost 117 to 489 of about 170,000, in 5 of 5 runs.
All read `drop` at the function. With `carries = "none"` none was lost. With a limit of 3,000 and a burst of 4,096 it showed in 2 of 6. It is no regression: d532ee2e lost 347.

**Cause.** Only read. `find_room` (kernel/room.cc) does not read `TCA_STAB`, and `share_of` charges a frame by its own length. That queue charges one of 58 bytes about 160.

**Test.** `tests/finds/plane/release_overflows_shaper_with_overhead.py`.
