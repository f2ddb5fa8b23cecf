# N430: a short sleep of one tap hides the findings of a chain's backlog, at every hop

Status: fixed

**Found by.** A tester (a model). The fix of [N375](N375-suspended-server-accuses.md) caused it.

**How it showed.** The verifiers were down for 8 s, in which `f1>f2` dropped 70 packets. Then the exit's machine slept for 20 ms. The blocks read `tap_blind`,
none of them clean, and no drop was told. Before that fix all 70 were.

**Cause.** When a tap says that it has slept, `ChainVerifier` counts every tap as blind until then, however short the sleep was.

**Fix.** `io::monotonic_now()` and the kernel programs read CLOCK_BOOTTIME, so a sleep misplaces no run and is only a pause. The tap looks for one at each turn,
and reports it as an `unwatched` lapse of its own. Linux may measure a sleep by a clock of whole seconds (`timekeeping_suspend` says so). So that tap's earlier times,
and no other's, get 1 s more of error.

An earlier try kept the old clock and blinded only the tap that slept. It accused honest links in 14 of 24 runs, since that tap's runs were still misplaced.
Correcting them in the verifier was thought through and dropped: a run that spans a long sleep has no one offset.

**Test.** `tests/bugs/verdicts/blink_erases_backlogs_findings.py`, which now allows no other finding, and `suspended_server_accuses.py --coarse`. By hand, 70 of 70 drops were
told when the tagger or the exit slept, and 56 or 69 when a witness at that link did. Ten runs of honest traffic, with sleeps of 0.02 to 4 s that lost packets, had no finding.
No real machine was suspended.

**Cost.** A tap reads the clock three more times a turn, and an idle one wakes once a second. It is blind for a second before its sleep and after. A time namespace must
move `boottime` to move a node's clock.
