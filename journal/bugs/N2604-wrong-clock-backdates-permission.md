# N2604: If a gateway's clock is 2 s off, a new `may_drop` pardons all the forbidden drops in a verifier's backlog, with no doubt of contents.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** Promise 3 holds "when clocks drift or step", and chains.md says "Each log is judged by the settings of its time". The gateways' wall clocks are 2 s fast, and the verifiers are down for 13 s.
A function drops 40 packets, from 11 to 7 s before it is given `may_drop`. None gets a finding, and no block is of unknown contents (5 runs of 5). With right clocks all 40 are told (2 runs of 2).
Paused verifiers did the same, and so did a fast clock at the verifiers (1 run each). So did right clocks, if all the chain's taps and its verifier were cut off across the change (1 run, 4 drops).
It is a regression: at 27175e74 they were untold too, but read `settings_changed` (1 run). N2400 is only about the last 3 s.

**Cause.** By reading: a change is dated by the clock of the gateway that took it. Unless a tap heard within 1 s of that date, `Change::not_before` falls back to the verifier's lease, which for a new owner is `kLongAgo`.
`Grants::apply` grants the permission from then. That avoids accusing, but nothing keeps the uncertain time from being vouched for.

**Test.** `tests/finds/history/wrong_clock_backdates_permission.py`.
