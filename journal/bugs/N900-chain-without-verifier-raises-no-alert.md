# N900: a chain that gets no verifier raises no alert

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The only verifier was being drained, and a chain was added. After 25 s its tenant was behind, while every node was healthy and `chains_behind` was 0.

**Cause.** Only a chain's own verifier counted it.

**Fix.** Each gateway reports the chains that have no verifier as its `chainwitness_chains_behind`, so `VerdictsBehind` fires with its rule unchanged.
[N1041](N1041-dead-verifier-raises-no-behind-alert.md) later moved the count to group 0's leader.

**Test.** `tests/bugs/clients/chain_without_verifier_raises_no_alert.py`.

**Cost.** A gateway walks its chains at each scrape. Every gateway raises the alert.
