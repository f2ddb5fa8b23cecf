# N8028: A healthy proxy or firewall raises a critical blackout for a service that never passed.

Status: open
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** A TLS proxy did so whenever the DNS beside it paused for 5 s.

**Cause.** While no service is known to have passed, every blocked one counts as known. The tester saw a second way, and did not trace it.

**Tried.** Nothing yet. To treat the empty list as unknown mends only the first way, and a working proxy would still raise `all_blocked`.

**Test.** `tests/bugs/core/healthy_proxy_raises_blackout.py`, which is expected to fail.
