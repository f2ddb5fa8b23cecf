# K107: near a tap's fault `faults` excused any number of missed deeds, and a misreport failed no run

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement and the fix are a reviewer's (a model) that wrote none of the product.

**How it showed.** Within 5 s of any fault of a tap, even a cut or a short pause, it took any excuse. Within 5 s of one packet that the lab lost, any wrong finding passed.

**Cause.** The checker knew when faults were staged, but not what the taps had missed.

**Fix.** A staged fault now excuses nothing. Each chain has a budget: one deed for each of its packets that a tap lost, and for each that a tap's metrics count as
unlogged, or 128 as overflowed. `send_failed` and `flood` are left out of those, as the provoker raises them all the time for its own chain. A deed that is untold in a
tampered block draws on the same budget, so `misreported` is gone. A wrong finding fails the run unless the lab lost sight of a packet of that very connection.

**Test.** `CheckerTest.EachPacketThatATapLostOrCountedExcusesOneDropAtMost`, `AFindingAtAnotherHopIsWrongThoughTheLabLostSightOfAnotherConnection`, and live,
`Planted.AFindingAtAnotherHopIsCaughtAndCanBeTraced`. The runs are in [live-check-runs.md](../live-check-runs.md).

**Left as it is.** A dead tap has no bound in promise 4, so a verdict that pleads blindness is still taken at its word. A late warning is a `stale_read`; late neighbours and
delay are times, which no test may check. `faults` still replays and reroutes no copy; tests/live_check and `simulate` do.

**Cost.** The lab reads each tap's metrics every 0.4 s.
