# H1302: On the core alone: one packet that two taps did not log excuses 34 forgeries.

Status: fixed
Class: CLEAN

**Found by.** A model that reviewed 27175e74, and ran the core alone. That is not our own run.

**How it showed.** On the core alone, one packet that both taps before a firewall did not log excused 34 forgeries over 33 s.

**Cause.** `Counter::expect_any` kept a time, and no count.

**Fix.** Each hop counts the packets that entered it unlogged. An unknown packet must have passed both taps so, and takes one from each count. A function with other permissions may make several of one, so no count bounds it.

**Test.** `Excuses.H1302_*`.
