# N432: if the ledger sleeps with the verifier, stale verdicts are called current

Status: fixed

**Found by.** A tester (a model). The fix of [N377](N377-suspended-verifier-says-current.md) did not cause it, but does not reach it.

**How it showed.** One machine with the ledger and the verifiers slept for 4 s. For up to 0.4 s after it woke, reads said `behind: false` while verdicts that were 4.3 s old
had yet to come. If the taps do not answer at once, it lasts over a second.

**Cause.** `Reporter` notices a sleep only against the leader's clock, which stood still too, and `Freshness` ages reports by that clock. Only taps have an `io::SleepWatch`.

**Fix.** That of [N430](N430-blink-erases-backlogs-findings.md): every node's clock counts a sleep, so old reports are as old as they look. The gateway and the CLI gain the same.
Where Linux measures the sleep in whole seconds, an age may be up to 1 s short until the next report. A whole machine that does not know of its sleep cannot tell until a tap answers.

**Test.** `tests/bugs/verdicts/suspended_control_machine_says_current.py`. It pauses the taps as the machine wakes, so that it does not depend on a race.

**Cost.** None.
