# N1243: a copy that a dead tap lost just before a change of key read `intact`

Status: open
Class: WRONG

**Found by.** A developer (a model), in the simulator, after the switch to [deciding by counts](../deciding-by-counts.md).

**How it showed.** In 1 of 16,000 seeds, 355176027012012. The DPI's inline witness was down from 2.0 to 4.9 s, across a new key at 4.0 s. One of seven copies of a query was sent at 3.4 s, and
died at that witness. Its block was `timing_noise` with contents `intact`. Nobody had tampered with it.

**Cause.** Not traced. The gaps at that witness were given to the core. The block is the last before those that the end of the old logs made unknown, and the firewall may drop.

**Fix.** None yet.

**Test.** `Simulations.Open_N1243_VouchForNoCopyThatADeadTapLost`.
