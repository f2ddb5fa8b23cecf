# N6450: If a tap's next process takes over 5 s to start, a reload loses its logs

Status: fixed
Class: CAUTIOUS

**Found by.** `TheArchiveRunsFromAnEmptyRoot`, once, at a load average of about 100: 996 packets read `tap_blind`. A tester (a model) made it recur with 20 busy loops on the test's one core.

**Cause.** The old tap waited 30 s for its successor. But `up` treated it as any process that it has asked to stop, and killed it 5 s after starting the new one. Neither logged that.

**Rule.** The tap alone gives a handover up, after a minute, and logs it. `up` kills only one that outlasts that, and logs it too.

**Tests.** `tests/bugs/kernel/rollout_meets_faults.py --slow-start` read 2,287 packets as `tap_blind` without the fix. The archive's test again allows one reload, and no gap.
