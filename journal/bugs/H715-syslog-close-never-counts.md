# H715: A syslog receiver that answers close_notify but waits for the sender to close gets every incident again and again, and new ones late.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: "RFC 5424 messages over TLS (RFC 5425)", "within 5 s". RFC 5425, section 4.4, asks a receiver only for its close_notify. push.md does say that a message counts once the receiver has "closed the connection".
- **What happens:** it answers close_notify, and each side waits for the other's FIN. The first incident came 4 times in 40 s, and the second after 10 s. The cursor does not move, so by the code nothing after the 100th incident would come.
- **Cause:** `Errand::log_all` (push/courier.cc) never shuts down its side of TCP. **Runs:** 2 of 2. Control passed. **Proposed fix:** do so after close_notify.

**What we did.** Once the receiver has answered close_notify, the gateway closes its side of TCP. Not sooner, since RFC 5425 then lets the receiver leave out its answer.

**Test.** `Couriers.H715_*`. The script that first showed it passes.
