# N341: N294's fix let a tap that was down during a restore switch a live chain to a withdrawn path

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** When the tap booted, 108 to 5,039 packets missed their function, and in one form went to an expelled server. `9bb1a7a` passed.

**Cause.** A remembered path that equalled the restored one was no news, so nothing recorded that it outdated the stale one.

**Fix.** It is now recorded, with no rollout.

**Test.** `tests/bugs/operator/stale_tap_diverts_chain.py --expelled`. Its other two forms pass too.

**Cost.** One more command for each chain that changed and changed back. If the stale tap is heard before every other tap of the chain, its path is still taken until one of those is heard; that was reasoned, and not run.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
