# N540: just after a kernel tagger's restart, a dropped copy's block can read clean

Status: open

**Found by.** A reviewer (a model), with `tests/live_check --attach mixed --faults all clocks --retention 30 --nat --seed 1`. It showed once there, and was then played.

**How it showed.** A DNS query was sent three times, 100 ms apart. Two copies passed a dead tagger. The new tagger logged the third, which the first link dropped. Its block was
clean, with no finding. The second copy had left the chain 65 ms before the third entered, so the two were in no group, and nothing was replayed.

**Cause.** The verifier allows 100 ms for the taps' clocks, so it takes the unlogged copy's arrival for the logged one's. It does not know that the packet is repeated, since the
tagger's log has it once, so none of its rules for copies apply. In the played story that happens with gaps of 5 to 50 ms, and not from 70 ms on, nor without other traffic.
Clock steps, retention and permissions are not needed.

**Fix.** None was built. A packet of a log's first 100 ms could be vouched for only if its arrival is in order with its neighbours', or not at all. The second would make
every restart of a kernel tagger cost one more round of blocks.

**Test.** `Played.Open_N540_ACopyThatPassedADeadTaggerDoesNotHideTheNextOnesDrop`.

**Cost.** None.
