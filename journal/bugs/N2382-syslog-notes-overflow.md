# N2382: An incident's notes make its syslog message longer than 8 KB, even once it is shortened

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** push.md: "One over 8 KB loses its `findings`, and has `shortened`". RFC 5425 asks a receiver to take only 8,192 octets. An incident got three notes
of 951 bytes in Russian, and its severity then rose. Its message had 9,009 to 9,022 bytes. 3 of 3 runs; the control passed. It is a regression: before `other_notes` it had 3,505 (1 run).

**Cause.** Only read. `syslog_frame` erases only `findings` and `change`. It keeps `other_notes`, and writes each letter outside ASCII as six bytes.

**What we did.** A shortened message loses its notes too.

**Test.** `SyslogFrame.N2382_*`. The script that first showed it passes.
