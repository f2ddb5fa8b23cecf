# N2380: A syslog receiver that turns a session away with close_notify counts as served, and the incident is never sent again

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** push.md: "Each incident arrives at least once". An asyncio TLS server closes each session at once, before a byte is sent. `push list` says `ok`,
with a time of delivery. Once the receiver is mended, the critical incident never comes. 3 of 3 runs; the control passed. It also showed before the leases (1 run), so it is a part of H723 that is left.

**Cause.** Only read. `Errand::await_refusal` polls only for a FIN. A receiver that sends close_notify and waits for the answer, as RFC 5425 has it, has sent none.
`log_all` then takes that early close_notify for the answer to its own. Reading from TLS during the pause would show it.

**What we did.** The gateway now reads TLS during its wait, where it only watched for the end of TCP. Any close in that time is a refusal.

**Test.** `Couriers.N2380_*`. The script that first showed it passes.
