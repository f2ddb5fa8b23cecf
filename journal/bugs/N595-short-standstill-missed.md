# N595: Packets that a machine misses in a short, unseen standstill read drop.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), while fixing [N379](N379-unaware-suspend-accuses.md). It has not been shown on the real programs.

**How it showed.** A note that was 600 s old did not show that a clock had lost 0.5 s. In the simulator the 50 packets that the exit missed meanwhile read `drop`.

**Cause.** Clocks may drift by a thousandth, so a note cannot tell a standstill of under two thousandths of its age from drift, and an idle chain's note grew old without limit. A standstill is missed too if it is under a few
milliseconds, under 1 s at a tap that has known of a sleep, or if every other tap has restarted.

**Fix.** A verifier tells each tap, once a second, where it has placed that tap's clock. The tap hands the last owner's placing to the next. So a new owner compares with readings from the last owner's last second, however old the checkpoint.
A new owner takes the old one's place at the taps only once it has found no standstill, or has saved the one that it found.

| Option | Verdict |
|---|---|
| Save a note with the checkpoint every 90 to 120 s | The first fix. It still hid 0.25 s, and a reviewer refused to call that a limit. It stays, since it also dates the mark. |
| Save one whenever the clocks have drifted by 2 ms | At 100 ppm, a write for each idle chain every 20 s. And nothing says how long the last note held. |
| Doubt every backlog behind an old note | A link could drop at will on a quiet chain during each failover. |
| **The taps keep the last owner's placings** | About 30 bytes a second between a verifier and a tap, and no write. |

**What is left, and why no verifier can end it.** All that a verifier learns of a tap's clock is that each reading fell between a request and its answer. Take two such readings, a time `T` apart, and a standstill
of length `s` between them, in which the machine takes no packets. Now take the history in which the machine never pauses, its clock runs slow by `s / T`, and the link drops the same packets. Both give the same readings, no lapse, and the
same packets at every point. The first must not be `tampered`, and the second must be. The second is a history that we must bear in these cases:

- `s` is within the round trips' spread.
- `s` is under two thousandths of `T`, since NTP slews each clock by 500 ppm and two taps are compared through a third clock. `T` is now the time without an owner, plus a second. Nobody reads the clocks in that time.
- `s` is under 10 ms, between two polls 240 ms apart. chrony slews by up to 8.3% unless it is told otherwise, and `Sleeps.ASlewedClockInABacklogNeitherAccusesNorHidesADrop` wants such a chain's drops told.
- `s` is under 1 s at a machine that has slept, since Linux may measure a sleep in whole seconds.
- Every other clock of the chain has restarted, so there is no second reading.

The cautious answer would be to accuse no loss that fits in 10 ms, which is every single drop. Promise 4 forbids that. [The manual](../../docs/reference/verdicts.md#standstills) states the limit.

**Test.** `Sleeps.N595_ANewOwnerSeesAShortOneHoweverOldTheCheckpoint` has a standstill of 30 ms, after one and two owners, and the same loss without a standstill.

**Review.** A model that wrote neither the code nor the proof agrees. The part that the first review found unforced is cured and tested. Each case that is left has a second history, within what the promises let clocks do, with the same readings.

**Reopened.** This entry was "a new owner misses a short standstill of a tap's clock", with the status "limit". A model that reviewed 27175e74 found this left, in its own words and figures: Packets that a machine misses in a short, unseen standstill read `drop`. **Should answer unknown** where the verifier knows that it cannot tell: just after a known sleep, and when every other clock has restarted. Under 10 ms, and within drift, it is a true limit.

**Second fix.** Both showed in the simulator. A machine that had ever slept hid every later standstill of under 1 s from a new owner. Its clock now has that error only against a note from before the sleep (`Sleeps.N595_AnEarlierSleep*`).
And a witness that alone had not restarted accused its function. The last clock is now compared with the two verifiers' wall clocks (`Sleeps.N595_OneAccusesNobody*`). If those were apart, that backlog proved nothing, so it is now compared with the ledger's clock too ([N3204](N3204-fast-verifier-clock-excuses-outage.md)).

**What failed.** To doubt every backlog with a known sleep in it, as the reviewer asked. That is N430 again: its two scripts failed, since a blink of one machine then erases a whole backlog's findings.

**Left, and proposed as a limit.** The first three cases above; one of under 1 s between the same two readings as a known sleep, which reads just as N430's sleep does when Linux has counted it in whole seconds;
and a lone clock's standstill that the wall clocks' difference or the last verdict's delay hides. `Sleeps.Open_N595_*` shows the second.

**Review of that proposal,** by a second model. It stays open. The first three cases are limits. In the other two the verifier knows that it cannot tell, and "unknown" is possible. What failed doubted every hop, which is why N430 came back: its drops are far from the tap that slept.
Not tried: to doubt only the two hops beside that tap, only in that backlog, and only losses that fit in the clock's error. A false `drop` is worse than that loss of coverage.

**Third fix,** by a developer (a model). One rule: a clock counts as having stood still unless a second steady clock bears it out.

| Hole | Rule | Test, which failed without it |
|---|---|---|
| A sleep in the backlog hid a standstill of under 1 s. | The two hops beside that tap prove nothing of the backlog. Drops between other taps are still told, so N430 stays mended. A next owner gets that doubt for all hops. | `Sleeps.N595_ASleepInTheSameBacklog*` was the expected failure. |
| So did one while the same owner was cut off from the tap. | The same | `Sleeps.N595_NorDoesASleep*` |
| A lone clock was compared with wall clocks. A slow one hid its standstill, and so did a late verdict ([P34](P34-late-verdict-hides-standstill.md)). | The ledger dates each checkpoint, and gives its age only if one leader's clock has run ever since. A lone clock must agree with that, within 0.5 s of trips. The comparison of wall clocks is deleted. | `Sleeps.N595_NorIfTheNewOwnersWallClockIsSlow`, `Sleeps.P34_*` |
| A new owner compared the clocks only when a log started. If an instance was silent then, it never did. | It does so before its first step, also once a tap is given up. | `Instances.N595_*` |

The ledger's age also shows a standstill that all the taps share. `ClockNote.N595_*` and `ClockSteps.N595_*` were written with the fix. A second model saw each fail with its rule taken out.

| Option for the ledger's clock | Verdict |
|---|---|
| Count across elections, and allow 2 s | That clock loses each election's time, so a standstill about as long would be missed. |
| Add what the new leader measured of the outage | A follower keeps the least offset that it has seen, which drifts by seconds in a day. It is no bound. |
| **Give no age across a change of leader** | A lone clock's backlog is then unknown: [N3381](N3381-fast-clock-and-ledger-down.md). |

**What is left** is the limit that the requirements list: a standstill that fits in 10 ms, the round trips and the drift. For a lone clock the round trips include the checkpoint's way to the ledger.
No real machine was paused or suspended.

A handoff could still lose the doubt of a sleep: [N4660](N4660-sleep-forgotten-at-a-handoff.md).
