# N770: in capture files, a query that a NAT altered or dropped reads clean after a packet of the NAT's own

Status: fixed

**Found by.** A tester (a model).

**How it showed.** Queries had the same bytes and IP id, each from a new port. The NAT altered one. Its block was clean in 10 of 10 recordings, and untouched queries in later blocks were `drop`.

**Cause.** N461's fix. A frame is tied to the first packet that fits among those that are due, and its own is often due microseconds later. So it was tied to the harmed lookalike, and the debt moved on.
A frame that nothing explains used to put every packet in reach, which ended that. The fix hid them again.

**Fix.** That fix is undone, since a false clean is worse, and N461 is open again. N771 is the same mistake where no frame goes unexplained.

**Test.** `tests/bugs/captures/nat_altered_query_clean.py`, plain, with `--drop` and with `--no-own`.

**Cost.** N461.
