# N3230: With many gateways, a critical incident still does not go ahead of a backlog at a webhook that limits its rate with 429.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 73ce32a2. It is left of N2820, and 518afbab has it too.

**How it showed.** push.md: "If a receiver is too slow for that, critical incidents go ahead of the others". There is no fault. A webhook takes 2 requests a second, and answers the rest with 429.
`chain apply` adds 300 or 900 chains, and then one packet is altered. With 14 gateways the receiver took about one `info` incident a second, and not the critical one, for as long as it was watched: 60 s or more (3 of 3 runs).
With six gateways it came after 17.5 s (1 run). In the control there is one, and it came in 6 s.

**Cause.** Only read. A 429 counts as a failure though the batch made progress, so each gateway gives way at once. The next one's `busy_from_` starts anew, and none lasts the 2 s after which it would look ahead.
A gateway gives way at most every 30 s, but a round of so many takes longer. [N3224](N3224-gateways-all-send-too-large-batch.md) has the same cause.

**Test.** `tests/bugs/clients/many_gateways_never_look_ahead.py`.

**Fix.** A gateway gives way only after a try that delivered nothing. The critical incident then came in 6 s. The same script is now marked as fixed.
