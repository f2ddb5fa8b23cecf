# N540: just after a kernel tagger's restart, a dropped copy's block can read clean

Status: fixed

**Found by.** A reviewer (a model), with `tests/live_check --attach mixed --faults all clocks --retention 30 --nat --seed 1`. It showed once there, and was then played.

**How it showed.** A DNS query was sent three times, 100 ms apart. Two copies passed a dead tagger. The new tagger logged the third, which the first link dropped. Its block was
clean, with no finding. The second copy had left the chain 65 ms before the third entered, so the two were in no group, and nothing was replayed.

**Cause.** The verifier allows 100 ms for the taps' clocks, so it takes the unlogged copy's arrival for the logged one's. It does not know that the packet is repeated, since the
tagger's log has it once, so none of its rules for copies apply. In the played story that happens with gaps of 5 to 50 ms, and not from 70 ms on, nor without other traffic.
Clock steps, retention and permissions are not needed.

That first account was half right. There were two ways. A run's sum took the copy's arrival, or the run was read in full and the pairing then did, since it times an arrival only to within a run.

**Fix.** For 650 ms after the tagger let packets pass unlogged, each arrival at the next point is timed against its packet's sending, by both taps' details (`stand_ins.h`).
One that came first makes the block `tap_blind` or `tap_overflow`. Pairing a missing packet with an arrival from before it was sent makes it `identical_copies`. The drop itself gets no finding.
A copy that arrives after the logged one was sent seemed to need no rule (see [N970](N970-unlogged-twin-arrives-later.md)): what left the chain is then as if the unlogged copy had been lost, which its own record allows.
Runs of a flood (over 100,000 packets a second) are timed only for 50 ms after blindness, and not after an overflow of the tagger's ring.
Going by the start of the arrival's run in the pairing failed: it spoilt a reordered packet's block. And calling every such block `identical_copies` failed the simulator's audit, since some hold no copy.

**Test.** `StandIns.ACopyThatPassedADeadTaggerDoesNotHideTheNextOnesDrop` plays 72 cases, and `StandIns.TheFirstBlockAfterARestartIsStillVouchedFor` the honest one. The run of `tests/live_check` was not repeated.

**Cost.** Those 650 ms are read in full from two taps, also after a new key. If either tap has lost them, blocks of that time may be `tap_blind`.

The fix first timed some arrivals by another packet's time, which was [N860](N860-arrival-timed-by-another-packet.md).
