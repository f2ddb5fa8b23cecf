# N2721: Just after a gateway is killed, a starved rsyslog now and then discards the next batch, which counts as delivered.

Status: not a bug
Class: LOSS

**Found by.** `IncidentsArePushed`, in one run of CI on a machine with a load of 130.

**How it showed.** The ledger and both webhooks had the incident, and `push list` gave a delivery to the syslog receiver, as `ok`. rsyslog 8.2302 never wrote it, not even when it was stopped.
With 30 to 36 copies on four cores it showed in 6 of 690 runs, each time in the first batch after a gateway's death.

**Cause.** Not traced. rsyslog's OpenSSL driver reads and discards what is pending when it ends a session. If it does so unasked, and later than the 100 ms that the gateway waits, that looks like an answer to the gateway's own close.

**What was tried.** A client that broke off at five points of a connection, and then sent a message, lost none of 960 on one starved core. With rsyslog's own messages logged to a file, the loss did not show in 216 runs.

**The earlier test.** None shows it at will.

**Traced.** It failed once more, on a faster machine. We logged every call of rsyslog's to OpenSSL through a preloaded library, and 2 of 20 starved clusters showed it. rsyslog had read each batch whole, repeats too, and had written only the very first.
So our guess of a discarded read was wrong, and the gateway's death had no part: that batch was just the test's second.

rsyslog 8.2302 gives the socket to OpenSSL with `BIO_CLOSE`, and also closes it itself. Its present source has `BIO_NOCLOSE`. Another thread opens the output file at the first message, and may get that number between the two closes.
With `strace` delaying `close`, and a client of ten lines in place of the gateway, it wrote its first message to the file, and the next two into the following connections' sockets.

**Why it is no bug of ours.** The receiver read the messages and closed in order, which is all the word that syslog has. The manual now warns of that driver.

**Test.** The test's rsyslog now opens its file before the first connection. No check was changed.

**Review,** by a second model. It is no bug. The trace shows that the receiver read every batch, and the loss repeats with no gateway. The manual counts that as delivered. The test is as strict: it skips only rsyslog's own line of starting, and still needs every incident.
