# N1015: a verifier outage just after a tap has left excuses tampering for its whole length

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was taken out, and 4 s later the verifiers were down for 14 s. Ten injections and reroutes on changed hops, from 5 s after the old path had closed, read `late_or_injected`.

**Cause.** The chain's record says that the old path has closed, but not when. Without a checkpoint from after the closing, a new owner dates it by its own start.

**Fix.** A developer (a model) had each replica note when it saw the closing, and tell a verifier its age by the steady clock (`ClosingAges`). A date in the record would not do, since a wall clock that steps could then accuse untouched packets.

**Test.** `tests/bugs/verdicts/failover_reopens_old_path.py`.

**Cost.** A new field in a verifier's news. A replica that did not run at the closing, or has restarted since, tells no age. A verifier that asks such a one still dates the closing by its own start: [N1017](N1017-cluster-outage-prolongs-old-path.md).

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
