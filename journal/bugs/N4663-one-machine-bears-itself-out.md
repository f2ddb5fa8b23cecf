# N4663: If a chain's only surviving taps share a machine that stands still while the verifier and the ledger's leader both change, what they miss can read `drop`.

Status: open
Class: WRONG

**Found by.** A reviewer (a model), from reading `ClockNote::recall`. In simulated time 50 packets then read `drop` at an honest function. No real machine was paused.

**Cause.** [N595](N595-short-standstill-missed.md)'s rule wants a second clock, and counts taps. Two taps of one machine lose the same time, and so agree. The ledger's clock shows that, but not across an election.
The machine must stand still, unknown to its kernel, while no verifier reads it, and its host must throw away packets that one of its taps has logged and the next has not.

**Why it is left.** To count machines would make every one-server chain's backlog unknown whenever its verifier and the ledger's leader change together, as when the server that has both is lost.
The two cases have the same readings, so one of them must get a worse answer. By promise 4 it should be that one, but the cost has not been measured.

Not tried: with no age from the ledger, to doubt the backlog if the taps lag the new owner's wall clock. That would leave only a standstill that a slow wall clock hides, and a fast one would cost a backlog.

**Test.** `Sleeps.Open_N4663_*`, which is expected to fail. `Sleeps.AnElectionHidesNoDrop*` has the other case.
