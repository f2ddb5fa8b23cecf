# N2604: If a gateway's clock is 2 s off, forbidden drops in a verifier's backlog get no finding before a new `may_drop`, and are of unknown contents.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** Promise 3 holds "when clocks drift or step", and chains.md says "Each log is judged by the settings of its time". The gateways' wall clocks are 2 s fast, and the verifiers are down for 13 s.
A function drops 40 packets, from 11 to 7 s before it is given `may_drop`. None gets a finding, and no block is of unknown contents (5 runs of 5). With right clocks all 40 are told (2 runs of 2).
Paused verifiers did the same, and so did a fast clock at the verifiers (1 run each). So did right clocks, if all the chain's taps and its verifier were cut off across the change (1 run, 4 drops).
It is a regression: at 27175e74 they were untold too, but read `settings_changed` (1 run). N2400 is only about the last 3 s.

**Cause.** By reading: a change is dated by the clock of the gateway that took it. Unless a tap heard within 1 s of that date, `Change::not_before` falls back to the verifier's lease, which for a new owner is `kLongAgo`.
`Grants::apply` grants the permission from then. That avoids accusing, but nothing keeps the uncertain time from being vouched for.

**Fix.** Between the earliest and the latest time of such a change, what only the permission allows now reads `settings_changed`. That ends the regression.

**Second fix.** Each replica of group 0 notes on its steady clock when a change reached it, and tells the verifier how long ago that was: [dating-a-change.md](../dating-a-change.md).
The verifier holds the wall clocks' date to those bounds, and needs no tap to agree. If that replica has restarted too, [N2880](N2880-restarted-replica-cannot-date-a-change.md) is left.

**Cost.** About 15 bytes in a sync for each change that a verifier has yet to pass.

**Test.** `Earlier.N2604_*` and `AnUndatedChange.N2604_GoesBy*` failed without the second fix. The tester's script passed on the real programs, with killed and with paused verifiers (1 run each).

**Review of the tests,** by a second model. The older test asserts the same. Two new ones stand for the deleted script: one for the replica's date under a stepped clock, and one for the verdicts.
