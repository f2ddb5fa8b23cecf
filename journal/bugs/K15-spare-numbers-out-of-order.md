# K15: After an unreadable mark, one record has a block number above 2^52, out of the pool's order

Status: fixed

**Found by.** The project's own documents.

It is [N130](N130-record-number-leaps.md), which has the cause, the fix and the test.
