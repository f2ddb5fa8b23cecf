# N2820: A critical incident does not go ahead of a backlog at a slow syslog receiver, or at a webhook that limits its rate with 429.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** push.md: "If a receiver is too slow for that, critical incidents go ahead of the others". There is no fault. `chain apply` adds 900 chains, each with its `settings_changed`, and then one packet is altered.

- A syslog receiver reads 20 messages a second, and never fails. After 25 s it had taken nearly 500 `info` incidents, and not the critical one (2 of 2 runs).
- A webhook takes 20 requests a second, and answers the rest with 429. After 25 s it had taken over 200, and not the critical one (2 of 2 runs). The manual may be read to call this a receiver that fails.

In each control the receiver takes 5,000 a second, and the incident came within 0.5 s.

**Cause.** Only read. `Subscription::take` begins to look ahead ([N2631](N2631-lasting-tampering-is-never-pushed.md)) only after a batch that ended early with no error. A syslog batch is delivered whole or not at all, so that never happens. A 429 is an error, which resets `busy_from_`, though the batch made progress.
By the code, a webhook that takes each page of 100 within a second is not looked ahead for either, however long the backlog.

**The earlier test.** `tests/bugs/clients/critical_waits_behind_backlog.py`, also with `--webhook`.

**Fix.** A subscription looks ahead whenever the receiver has taken something and the backlog has lasted 2 s, however the batch ended.

**Test.** `Subscriptions.N2820_*`, which we saw fail without the fix. The tester's script passed both ways, and is gone.
