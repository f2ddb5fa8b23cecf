# N3224: With three gateways, a syslog receiver that reads under 10 a second still gets the same 100 incidents for ever, and never a later one.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 73ce32a2. It is left of N2821, and 518afbab has it too.

**How it showed.** push.md: "Each incident arrives at least once", and "critical incidents go ahead of the others". There is no fault, and operations.md asks for a gateway in each of three zones.
A receiver reads 8 messages a second. `chain apply` adds 120 chains, and then one packet is altered. After 120 s it had read about 990 messages of the same 100 incidents, and not the critical one (2 of 2 runs).
The control has two gateways. The critical incident came after 40 s, and three batches that did not count.

**Cause.** Only read. `most_at_once_` is not saved, so each new `Subscription` begins with 100. That batch times out after 10 s, and its gateway gives way before it sends a smaller one.
A gateway does so at most every 30 s, but three such tries take longer than that. [N3220](N3220-gateways-all-try-hung-address.md) has the same cause.

**Test.** `tests/bugs/clients/gateways_all_send_too_large_batch.py`.

**Fix.** That of [N3220](N3220-gateways-all-try-hung-address.md). In the same script, now marked as fixed, the critical incident came after 17 s.
