# N2721: Just after a gateway is killed, a starved rsyslog now and then discards the next batch, which counts as delivered.

Status: open
Class: LOSS

**Found by.** `IncidentsArePushed`, in one run of CI on a machine with a load of 130.

**How it showed.** The ledger and both webhooks had the incident, and `push list` gave a delivery to the syslog receiver, as `ok`. rsyslog 8.2302 never wrote it, not even when it was stopped.
With 30 to 36 copies on four cores it showed in 6 of 690 runs, each time in the first batch after a gateway's death.

**Cause.** Not traced. rsyslog's OpenSSL driver reads and discards what is pending when it ends a session. If it does so unasked, and later than the 100 ms that the gateway waits, that looks like an answer to the gateway's own close.

**What was tried.** A client that broke off at five points of a connection, and then sent a message, lost none of 960 on one starved core. With rsyslog's own messages logged to a file, the loss did not show in 216 runs.

**Test.** None shows it at will.
