# N990: a gateway whose removal was interrupted is still sent the operator's token

Status: fixed

**Found by.** A tester (a model), by reading. A developer (a model) showed it on the real programs.

**How it showed.** `node remove` of a gateway took effect, and a proxy lost the answer. A second try said that there was no such node. `status` then sent the token to the removed gateway's address.

**Cause.** The command barred the gateway in the set-up folder only after the answer, and a second try can no longer learn the node's role or server.

**Fix.** It bars the gateway first, and puts the folder back if the cluster refuses. If no other gateway is up, a refusal is to be expected, and it waits for the answer so as not to lock the operator out.
`server expel` bars after the answer too, but by the code a second try succeeds, since the nodes keep their records.

**Test.** `tests/bugs/operator/interrupted_removal_trusts_gateway.py`.

**Cost.** If the request itself is lost, the gateway is barred though still a member. The error says that the folder no longer uses it, and a second try completes the removal.
