# N1041: a dead verifier with no heir gives `VerdictsBehind` no cause to fire

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The only verifier was killed. After 20 s its tenant was behind, and `chains_behind` was 0 everywhere. Only the warning `NodeDown` had cause to fire.

**Cause.** The fix of [N900](N900-chain-without-verifier-raises-no-alert.md) counted chains whose record names no verifier. A dead one keeps its name there, and a gateway does not know who is up.

**Fix.** Group 0's leader reports the count that `status` gives, of chains with no verifier that is up. The gateway's count is gone.

**Test.** `tests/bugs/clients/dead_verifier_raises_no_behind_alert.py`.

**Cost.** The leader works out the cluster's status at each scrape. A change of leader starts the alert's 15 s again, and with no leader there is no count.
