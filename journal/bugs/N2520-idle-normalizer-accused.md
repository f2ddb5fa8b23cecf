# N2520: In the simulator, a function that is allowed `normalize` and changes nothing is now and then accused of altering or dropping a TCP segment.

Status: open
Class: WRONG

**Found by.** A developer (a model), in the simulator's bursts of changes. It has not been shown on the real programs.

**How it showed.** In 5 of 300 seeds, with no fault at a tap. In the three that we read, the first finding came 4 to 11 s after the permission, and `unchecked_change` came in between.
One more seed counted 19 untouched packets as changed by policy. It did not show in 20 runs of a minute in `NetworkRig`, whose traffic has no repeats and no reordering.

**Cause.** Not traced. Only a witness's ties can call a packet changed, so we suspect that they take one of a connection's segments for another, and learn an offset from that.

**Test.** `Simulations.Open_N2520_*`.
