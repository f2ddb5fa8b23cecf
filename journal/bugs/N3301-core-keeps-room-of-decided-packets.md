# N3301: A busy chain that lags holds many times the memory that its packets need, and so skips its backlog too soon.

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), while tracing [N2925](N2925-verdicts-stop-after-a-burst.md).

**How it showed.** At 300,000 packets/s the core's logs had 183 MB of room for 69,000 sightings that were yet to be taken, which take about 8 MB.

**Cause.** `Log::add` grew its queue with `reserve_back`, which also keeps the room of all that has been popped. That came back only at sixteen times the contents. No other queue grows that way.

**Fix.** The queue moves to a block of just the size that was meant.

**Test.** `BusyCore.N3301_KeepsNoRoomForWhatItHasDecided`.

**Cost.** None.
