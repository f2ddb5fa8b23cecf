# N396: a NAT can stop translating a live TCP connection's bare segments, and the blocks are clean

Status: open

**Found by.** A tester (a model), by the code, with [N395](N395-nat-stops-translating-udp.md).

**How it showed.** In a unit test, a segment that leaves untranslated after a translated one is allowed.

**Cause.** Linux's NAT passes the segments that it finds invalid untranslated, so the witness allowed any segment to leave as it entered.

**Fix.** In part: since [N400](N400-restart-makes-idle-nat-accused.md), a segment with data has unknown contents. Resets and segments without data
still pass, since doubting Linux's late ones would cost honest traffic its clean blocks. The witness would have to follow each connection's window and
state, to tell which are surely valid.

**Test.** `Translations.Open_N396_ANatMayNotStopTranslatingBareSegments`.

**Cost.** Data that Linux finds invalid and passes untranslated leaves its block `unverifiable`.
