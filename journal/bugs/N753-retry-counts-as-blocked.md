# N753: after a new key, a retry was taken for the blocked copy, and its block read clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A NAT firewall blocked a datagram, the chain got a new key, and the retry left translated within 4 s. Its block was clean with one policy drop, in 8 of 8 chains.
It was clean too if the last link dropped the retry: that finding was on a stray. Stock Linux masquerade showed the wrong count.

**Cause.** The fix of [N750](N750-new-key-lets-held-packet-leave-twice.md), which kept a witness's ties through new settings. No release had it.
They chose the oldest copy, so the retry was excused as a late packet. Nothing ticked off or doubted its copy in the new log.

**Fix.** That fix is undone.

**Test.** `tests/bugs/verdicts/retry_after_new_key_counts_as_blocked.py` and `tests/bugs/kernel/masqueraded_retry_counts_as_blocked.py`.

**Cost.** N750 is open again.
