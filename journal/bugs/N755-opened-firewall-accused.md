# N755: a delivered packet read `drop` after `may_drop` was taken away

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A NAT firewall blocked one copy of a keepalive, as it might. The operator took `may_drop` away, and the firewall passed every later copy. One of them read `drop`, in 9 of 9 chains.

**Cause.** The fix of [N750](N750-new-key-lets-held-packet-leave-twice.md), which kept a witness's ties through new settings. No release had it.
The blocked copy stayed in them, and a later one was taken for it, as in [N753](N753-retry-counts-as-blocked.md).

**Fix.** That fix is undone.

**Test.** `tests/bugs/verdicts/opened_firewall_accused_of_drop.py`.

**Cost.** N750 is open again.
