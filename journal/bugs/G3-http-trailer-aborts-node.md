# G3: one HTTP request with no token aborts any node

Status: fixed
Class: SECURITY

**Cause.** Beast 1.81 puts no limit on trailers, and throws at a field of over 65,533 bytes. Its `header_limit` holds only for what one `put` is given, so headers in pieces passed it.

**Fix.** `RequestReader` counts for itself, and offers Beast no more than the room that is left: 64 KiB before the body, between two chunks, or after the last. No field can then be
long enough to throw. A `catch` was not added: it would hide the next such fault from the fuzzer.

**Test.** `RequestInPieces.*`, `HttpTest.RefusesALongTrailerAndGoesOn`, and the fuzz target `http`.
