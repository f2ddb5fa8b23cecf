# N595: a new owner misses a short standstill of a tap's clock

Status: open

**Found by.** A developer (a model), while fixing [N379](N379-unaware-suspend-accuses.md). It has not been shown on the real programs.

**How it showed.** A note that was 600 s old did not show that a clock had lost 0.5 s. In the simulator the 50 packets that the exit missed meanwhile read `drop`.

**Cause.** Clocks may drift by a thousandth, so a note cannot tell a standstill of under two thousandths of its age from drift, and an idle chain's note grew old without limit. A standstill is missed too if it is under a few
milliseconds, under 1 s at a tap that has known of a sleep, or if every other tap has restarted.

**Fix.** In part. An idle chain saves a new note every 90 to 120 s, so what drift can hide is under 0.25 s, plus two thousandths of the time without an owner.
It does so without waking, or a log that was lost at that moment would get a record back to the chain's last verdict.

The rest cannot be closed by clocks: a standstill that is shorter than their error leaves no trace, and a paused machine cannot count what never reached it.

**Proof that no verifier can end it** (not yet checked by another). All that a verifier learns of a tap's clock is that each reading fell between a request and its answer. Take two such readings, a time `T` apart, and a standstill
of length `s` between them, in which the machine takes no packets. Now take the history in which the machine never pauses, its clock runs slow by `s / T` between the two readings, and the link drops the same packets. If `s` is under `T / 1000`, that
clock is within what the requirements allow with NTP's slewing. Both histories give the same readings, no lapse, and the same packets at every point. Only the tap's times differ, by under `s`, and a link may delay any packet by that much. The first history must not
be `tampered` and the second must be. The same holds for any `T` if `s` is less than the round trips' spread. While a chain has no owner nobody reads the clock, so `T` has no bound. The cautious answer, to accuse nothing that passed without an owner, would let a link
drop at will during every failover, which promise 4 forbids.

What is not forced is the part of `T` before the last owner died: up to 120 s on an idle chain, which hides 0.25 s. Taps could echo the last owner's clock to the next, which would cut it to one pull. That is not built, since the bug would remain.

**Test.** `Sleeps.ANewOwnerSeesOneHoweverLongTheChainWasIdle`, which failed before, and `Sleeps.AnIdleChainStaysCurrentWhileItSavesItsClocks`.
`ClockNote.Open_N595_ShowsAStandstillThatAnOwnerWouldHaveSeen` shows what is left.

**Cost.** A write to the ledger for each idle chain every 105 s on average: about 95 a second for 10,000 chains, which made none before. `bench idle` was not run again.
