# N595: a new owner misses a short standstill of a tap's clock

Status: open

**Found by.** A developer (a model), while fixing [N379](N379-unaware-suspend-accuses.md). It has not been shown on the real programs.

**How it showed.** A note that was 600 s old did not show that a clock had lost 0.5 s. In the simulator the 50 packets that the exit missed meanwhile read `drop`.

**Cause.** Clocks may drift by a thousandth, so a note cannot tell a standstill of under two thousandths of its age from drift, and an idle chain's note grew old without limit. A standstill is missed too if it is under a few
milliseconds, under 1 s at a tap that has known of a sleep, or if every other tap has restarted.

**Fix.** In part. An idle chain saves a new note every 90 to 120 s, so what drift can hide is under 0.25 s, plus two thousandths of the time without an owner.
It does so without waking, or a log that was lost at that moment would get a record back to the chain's last verdict.

The rest cannot be closed by clocks: a standstill that is shorter than their error leaves no trace, and a paused machine cannot count what never reached it.

**Test.** `Sleeps.ANewOwnerSeesOneHoweverLongTheChainWasIdle`, which failed before, and `Sleeps.AnIdleChainStaysCurrentWhileItSavesItsClocks`.
`ClockNote.Open_N595_ShowsAStandstillThatAnOwnerWouldHaveSeen` shows what is left.

**Cost.** A write to the ledger for each idle chain every 105 s on average: about 95 a second for 10,000 chains, which made none before. `bench idle` was not run again.
