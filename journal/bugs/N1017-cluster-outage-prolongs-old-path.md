# N1017: an outage of the whole cluster just after a tap has left excuses tampering for its length

Status: fixed

**Found by.** A developer (a model), while mending [N1015](N1015-failover-reopens-old-path.md).

**How it showed.** A function was taken out, and 4 s later the verifiers and the ledger were down for 14 s. Injections and reroutes on the changed hops in that time read `late_or_injected`.

**Cause.** Only the controller closes an old path, and only a replica that has run since then can say when it did.

**What was tried.** None. The fix of N1015 does not reach it. The tap that left would have to report when it stopped forwarding, which was not tried.

**Fix.** [An inline path never changes](../fixed-paths.md).

**Test.** `tests/bugs/verdicts/successor_chain.py --outage`.
