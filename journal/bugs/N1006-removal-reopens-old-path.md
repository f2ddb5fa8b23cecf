# N1006: a chain's removal excuses tampering that has no verdict yet

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was taken out, and the chain was removed 24 s later. All 10 injections and reroutes that were still undecided read `late_or_injected`.

**Cause.** The verifier dated the old path's closing anew at each piece of news about the chain.

**Fix.** A developer (a model) had it keep, for each version, the time when it first heard of the closing. A verifier that was away at that time still hears late: [N1015](N1015-failover-reopens-old-path.md).

**Test.** `tests/bugs/verdicts/removal_reopens_old_path.py`, also with `--backlog`.

**Cost.** None.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
