# N5800: The fault `settings_change_tap_cut` reads `no_recovery` whenever the tap that it cuts off must hear of the change.

Status: fixed
Class: TEST

**Found by.** A tester (a model), with `faults --only settings_change_tap_cut`. A build from before the speed work has it too.

**How it showed.** `no_recovery: chains/chain-1/rotate-key: nothing came for 3000 ms`, after a cut of 34 s in place of 2.

**Cause.** A gateway answers a change once all of the chain's taps have saved it, or [after 6 s](../../docs/reference/chains.md). The lab's client gave up after 3 s and
made the change again, and the cut ended only with an answer.

**Fix.** That fault's request waits those 6 s more. Every other request keeps its 3 s.

**Test.** `faults --attach kernel --only settings_change_tap_cut --seconds 12`, with seeds 5805 and 5807. Both failed before, and pass now.
