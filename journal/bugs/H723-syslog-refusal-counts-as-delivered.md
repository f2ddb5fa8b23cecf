# H723: A syslog receiver that refuses the TLS handshake is taken to have the incident, which is never sent again, while push list says ok.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "Each incident arrives at least once", and "While a receiver fails, it is tried every 3 s, and later incidents wait in the ledger."
- **What happens:** a receiver asks for a client certificate, gets none, and refuses the handshake. In TLS 1.3 the gateway has sent its messages by then. If the receiver has taken the bytes off its socket, as a plain asyncio server does, the close is orderly. The gateway counts them as delivered, and `push list` shows a last delivery and mostly `ok`. Once the receiver is mended, 3 to 5 of 5 incidents never come, the critical one among them. rsyslog resets such a connection, so it is safe.
- **Cause:** `Errand::log_all` (push/courier.cc) takes an end of the stream with no close_notify as proof of reading.
- **Runs:** 4 of 4. Control passed. **Proposed fix:** require the receiver's close_notify, and take any fatal alert as a failure; at least when it asked for a certificate.

**What we did.** The gateway waits a round trip and 100 ms after the handshake, and sends nothing to a receiver that has closed. A fatal alert fails the batch. If the receiver asked for a certificate, the batch counts only on its close_notify or a session ticket. [We did not demand close_notify of all](../push-leases.md#syslog).

**Test.** `Couriers.H723_*`. The script that first showed it passes.
