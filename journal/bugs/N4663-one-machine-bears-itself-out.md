# N4663: If a chain's only surviving taps share a machine that stands still while the verifier and the ledger's leader both change, what they miss can read `drop`.

Status: fixed
Class: WRONG

**Found by.** A reviewer (a model), from reading `ClockNote::recall`. In simulated time 50 packets then read `drop` at an honest function. No real machine was paused.

**Cause.** [N595](N595-short-standstill-missed.md)'s rule wants a second clock, and counts taps. Two taps of one machine lose the same time, and so agree. The ledger's clock shows that, but not across an election.
The machine must stand still, unknown to its kernel, while no verifier reads it, and its host must throw away packets that one of its taps has logged and the next has not.

**Rule.** A machine counts as having stood still unless another machine's clock bears it out. Taps name their machine, and a claim's answer names those that have run the ledger's clock since the checkpoint.
The taps' own machine is no witness there either. Only where it has the ledger and the new owner too do two of its taps still pass, since no owner there ever had another clock: [N5450](N5450-one-machine-has-the-ledger-too.md).
Since [N5200](N5200-one-machine-has-every-clock.md) a one-machine chain is borne out by any replica's clock, so the cost below falls only on chains that restarts have left with one machine.

**The age across an election.** Alone, that rule makes a one-server chain's backlog unknown whenever the server with its verifier and the ledger's leader is lost. So the new leader now stamps how long the ledger's clock stood still.

| Option | Verdict |
|---|---|
| Each replica notes when it applied each checkpoint | It errs the right way, but by an unknown lag, and a standstill as long as the lag would hide in it. A replica cannot bound the lag, since stamps come one way. The last entries are applied only after the election. |
| The least offset of recent stamps | The same, for a follower that is steadily late. |
| Compare with the wall clocks | A slow one hides a standstill ([N595](N595-short-standstill-missed.md)). |
| Let the ledger's clock itself run on | The calendar, stalls and coverage all lean on its standing still. |
| **Each follower asks its leader the time every 5 s, and within 0.25 s of a new leader's first stamp** | A round trip bounds the error, and answers that took over 250 ms are not used. It keeps one reading for a group, and nothing for a chain. The gap is in the log, so every replica gives the same age. |

The meta row keeps the last three gaps. A leader that has restarted, or had no answer from the last one, gives no age, unless the last one was its own machine.

**Cost, in simulated time.** Five replicas, with clocks 500 ppm fast and slow, lose their leader and the verifier together, twice for each of 30 seeds, up to 2 minutes after the checkpoint. All 60 claims had an age, right to within the drift and 50 ms.
Before, none could have. With such an age a one-machine chain's 50 drops are all told, and with a standstill of 0.5 s none is. The two halves were run apart, the second with a ledger in memory.
The backlog is lost if the taps' machine is the old or the new leader. That is rare in a large cluster, but with three servers it is every second such loss, for one-server chains only. So is it at any handoff while that machine leads and the new owner is elsewhere.

**A wrong guess.** The first test allowed for 500 ppm and failed by 24 ms. It had given its five replicas up to 1,500.

**Test.** `Sleeps.N4663_*` was the expected failure, and has four more stories. `CheckpointAge.N4663_*` has the ledger's half. `Sleeps.AnElectionHidesNoDrop*` now has a ledger that gives the age, since without one its readings are the standstill's.
