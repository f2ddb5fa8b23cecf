# N1091: a proxy's 504 makes `node remove` trust a removed gateway again

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The removal took effect, a proxy answered 504, and the removed address was then sent the operator's token.

**Cause.** Every status but 503 counted as the cluster's refusal, after which N990's bar is lifted.

**Fix.** A status of 500 or more without the gateway's own error leaves the outcome unknown.

**Test.** `tests/bugs/operator/proxy_timeout_unbars_gateway.py`.

**Cost.** An operator's read is tried three times after such an answer.
