# N430: a short sleep of one tap hides the findings of a chain's backlog, at every hop

Status: open

**Found by.** A tester (a model). The fix of [N375](N375-suspended-server-accuses.md) caused it.

**How it showed.** The verifiers were down for 8 s, in which `f1>f2` dropped 70 packets. Then the exit's machine slept for 20 ms. The blocks read `tap_blind`,
none of them clean, and no drop was told. Before that fix all 70 were.

**Cause.** When a tap says that it has slept, `ChainVerifier` counts every tap as blind until then, however short the sleep was.

**Fix.** One was tried and dropped: only the tap that slept counted as blind, unless it was the tagger. That told the 70 drops, but accused honest links next to the sleeper
in 14 of 24 runs. The likely reason is that its misplaced runs reach past the end of its blindness. N375's fix stays, since the old bug was worse: without it a witness's
sleep of 20 ms in this test's place gave 43 false findings. Left to try: the tap says how long it slept, and that widens the error of its earlier runs, or corrects them.
To correct them it must look at its clocks between pulls too.

**Test.** `tests/bugs/verdicts/blink_erases_backlogs_findings.py`.

**Cost.** None yet.
