# N396: a NAT can stop translating a live TCP connection, and the blocks are clean

Status: open

**Found by.** A tester (a model), by the code, with [N395](N395-nat-stops-translating-udp.md).

**How it showed.** In a unit test, a segment that leaves untranslated after a translated one is allowed.

**Cause.** Linux's NAT passes the segments that it finds invalid untranslated, so the witness allows any segment to leave as it entered.

**Fix.** None tried. N395's rule would accuse stock firewalls. The witness would have to follow each connection's window and state, to tell which segments
are surely valid.

**Test.** `Translations.Open_N396_ANatMayNotStopTranslatingTcp`.

**Cost.** None yet.
