# N3228: While the proxy of a dead gateway answers 502, no command goes on to the next gateway, and a follower tells of nothing.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 73ce32a2. 518afbab has it too.

**How it showed.** api.md: "If a gateway fails ... it resumes on the next". deploying.md: "Towards the Internet, add a proxy". The first of two gateways is behind one, and is killed.
A new `incidents --follow` did not print a later tampering in 60 s. `incidents`, `observe`, `key list` and `key add` exited 2, though the second gateway had the incident (2 of 2 runs, and 1 of 1 with Debian's nginx).
A follower whose stream was open at the kill did move on. In the control the proxy answers 503, and all work.

**Cause.** Only read. `CurlClient::exchange` (net/http_client.cc) moves on only after a 503 or a broken connection. Its callers take any status from 500 for a passing fault, and ask the same URL again.

**Test.** `tests/bugs/clients/commands_stay_at_proxy_of_dead_gateway.py`.

**Fix.** The client moves on after any status from 500. The same script is now marked as fixed.
