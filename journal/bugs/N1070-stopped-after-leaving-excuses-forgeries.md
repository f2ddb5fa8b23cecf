# N1070: a witness that is stopped just after leaving excuses forgeries for good

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A function was removed. Its witness confirmed that, and was stopped 2 s later. After 15 s more a link injected 50 packets. All were delivered and read `late_or_injected`, with no finding.

**Cause.** The fix of [N1003](N1003-paused-after-leaving-accuses.md) kept the old path open until the tap said that it had stopped forwarding. A stopped or killed tap never says so.

**Fix.** A developer (a model) undid that fix. The old path again closes 6 s after the tap has confirmed. A last report at shutdown would not have covered a killed witness.

**Test.** `tests/bugs/verdicts/stopped_after_leaving_excuses_forgeries.py` and `Rollout.OldPathClosesThoughAWitnessFallsSilentAfterConfirming`.

**Cost.** N1003 is open again.

**Since then.** [Inline paths no longer change](../fixed-paths.md), so this cannot arise. The tests of a change in place went with that code.
