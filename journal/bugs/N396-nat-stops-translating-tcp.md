# N396: a NAT can stop translating a live TCP connection's bare segments, and the blocks are clean

Status: fixed

**Found by.** A tester (a model), by the code, with [N395](N395-nat-stops-translating-udp.md).

**How it showed.** In a unit test, a segment that leaves untranslated after a translated one is allowed.

**Cause.** Linux's NAT passes the segments that it finds invalid untranslated, so the witness allowed any segment to leave as it entered.

**Fix.** A bare segment that leaves untranslated has unknown contents, as one with data has since [N400](N400-restart-makes-idle-nat-accused.md). So has a SYN-ACK.
Only those pass that may have come after their connection's end: any after a reset, a reset after a FIN, and after 2 s of silence a reset, a FIN or any after a FIN.
The witness reads those flags from packets that entered, so the function cannot end a connection to free itself. That it gets no finding is [N409](N409-untranslated-gets-no-finding.md).

**Test.** `Translations.ANatMayNotStopTranslatingBareSegments` and `BareSegmentsMayPassUntranslatedAfterTheirConnectionsEnd`.
An older test asked that a live connection's untranslated reset be clean. It is now in doubt.

**Cost.** A segment of a live connection that Linux finds invalid and passes untranslated leaves its block `unverifiable`.
