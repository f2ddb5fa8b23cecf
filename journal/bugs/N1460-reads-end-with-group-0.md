# N1460: A withdrawn token works without limit on a gateway that is cut off with half of the verdict groups.

Status: fixed
Class: SECURITY

**Found by.** A model that reviewed 27175e74.

**How it showed.** By reading. The manual admitted it.

**Cause.** This entry was first "every tenant is cut off 30 s after group 0 loses its majority". [Its fix](../reads-without-group-0.md) let answers from half of the
verdict groups renew a gateway's trust in its tokens. A gateway cannot tell a group 0 that is down from one that is cut off and has withdrawn a token.

**Fix.** Only group 0 renews that trust, so a withdrawn token ends within 31 s whatever is cut off. The verdict groups still end it sooner where they have heard.

**Cost.** The first complaint is back: 30 s after group 0 loses its majority, every tenant's reads get 503 until it returns. Verdicts are still saved meanwhile.

**Test.** `Lagging.N1460_*` and `tests/bugs/operator/reads_end_with_group_0.py`.
