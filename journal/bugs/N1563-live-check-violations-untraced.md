# N1563: the live check's violations on a starved machine are not traced

Status: open
Class: WRONG

**Found by.** A tester (a model): `tests/live_check --attach mixed --seed 2 --faults all clocks`, at a load of 150, before the check knew the rules of counting.

**How it showed.** Most of 9,236 violations were lost or late packets. But there were also 63 `false_intact`, 4 `false_tampered` and 3 `shown_unsaved`. Eight later runs by a developer had no false finding, and none was free of violations.

**Cause.** Not traced. The class is the cautious one until it is.

**Test.** That command, on a quiet machine.
