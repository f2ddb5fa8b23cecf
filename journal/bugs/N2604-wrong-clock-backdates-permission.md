# N2604: If a gateway's clock is 2 s off, forbidden drops in a verifier's backlog get no finding before a new `may_drop`, and are of unknown contents.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** Promise 3 holds "when clocks drift or step", and chains.md says "Each log is judged by the settings of its time". The gateways' wall clocks are 2 s fast, and the verifiers are down for 13 s.
A function drops 40 packets, from 11 to 7 s before it is given `may_drop`. None gets a finding, and no block is of unknown contents (5 runs of 5). With right clocks all 40 are told (2 runs of 2).
Paused verifiers did the same, and so did a fast clock at the verifiers (1 run each). So did right clocks, if all the chain's taps and its verifier were cut off across the change (1 run, 4 drops).
It is a regression: at 27175e74 they were untold too, but read `settings_changed` (1 run). N2400 is only about the last 3 s.

**Cause.** By reading: a change is dated by the clock of the gateway that took it. Unless a tap heard within 1 s of that date, `Change::not_before` falls back to the verifier's lease, which for a new owner is `kLongAgo`.
`Grants::apply` grants the permission from then. That avoids accusing, but nothing keeps the uncertain time from being vouched for.

**Fix.** Between the earliest and the latest time of such a change, what only the permission allows now reads `settings_changed`. That ends the regression.

**What is left.** The drops get no finding. Nor does anything in a backlog before a new path that cannot be dated. We weighed two bounds that need no wall clock. A tap's last sync is 4 to 8 s old. A verifier's lease, as a lower bound, accused falsely in a simulated seed where news came late. Next to try: group 0 sends each change's age, by its own steady clock.

**Test.** `tests/finds/history/wrong_clock_backdates_permission.py` shows what is left, and `AnUndatedChange.N2604_*` the doubt.
