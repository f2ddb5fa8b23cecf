# K107: near a tap's fault `faults` excuses any number of missed deeds, and a misreport fails no run

Status: open

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** Within 5 s of a fault it takes any excuse. It never replays or reroutes a copy, and late warnings and delay fail nothing.

**Judgement.** It is weaker than promise 4. Failing on `misreported` as it is counted now would fail right runs: that includes a deed which a blind
tap hid, in a block with another finding. The checker must first be given the taps' lapses, as the simulator's audit is. That was not built.

**Test.** `CheckerTest.Open_K107_OnePacketThatATapLostExcusesOneDropAtMost`.
