# N367: a normalizer could exchange the halves of two datagrams, and the blocks were clean

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The function gave two fragmented datagrams without checksums one IP id, and interleaved them. A Linux server read two that nobody had sent.

**Cause.** Each datagram was held to one id, but nothing checked that the id was free.

**Fix.** A fragment that leaves with the hosts and the id of another unfinished datagram is `unverifiable`, unless both entered so. If it is itself
unchanged it reads `modify`, since its digest would otherwise pass.

**Test.** `Pieces.TwoDatagramsCannotLeaveAsOne`, and `tests/bugs/kernel/normalizer_splices_datagrams.py`.

**Cost.** An honest function whose ids collide by chance, within 4 s of an unfinished datagram between the same hosts, is treated the same.
