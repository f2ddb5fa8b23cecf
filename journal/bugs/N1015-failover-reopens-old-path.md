# N1015: a verifier outage just after a tap has left excuses tampering for its whole length

Status: open

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was taken out, and 4 s later the verifiers were down for 14 s. Ten injections and reroutes on changed hops, from 5 s after the old path had closed, read `late_or_injected`.

**Cause.** The chain's record says that the old path has closed, but not when. Without a checkpoint from after the closing, a new owner dates it by its own start.

**Fix.** None. The fix of [N1006](N1006-removal-reopens-old-path.md) helps only a verifier that heard in time. A date in the record would not do, since a wall clock that steps could then accuse untouched packets. A developer (a model) designed, but did not build, another way: the replica that answers a verifier tells the closing's age by its steady clock.

**Test.** `tests/bugs/verdicts/failover_reopens_old_path.py`.
