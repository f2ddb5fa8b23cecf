# N2804: While the witness of a function with a selector is down, injections on the link that goes past it get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** verdicts.md says that trouble excuses "none that the selectors send another way". The function got only TCP. While its witness was down, the link `tagger>exit` injected 20 UDP packets. None got a finding (2 runs of 2). With the witness up, all did (1 run).
In random runs they read `tap_blind` at that function, for as long as it was down. So did replays, and a blocked packet that was copied round the next function. One silent instance of two was enough. 27175e74 has it too (1 run).

**Cause.** N2606's `steer` (`recover/shape.cc`) asks where a point would send the packet, but not whether the point's own function gets it. So the blind function's `leaves` is not in `not_from`, and its shadow covers the packet. A function with no permission cannot honestly let out such a packet.

**Fix.** A function counts as a sender only of what it gets, unless some settings of the span let it make or rewrite packets.

**Cost.** None.

**Test.** `Selectors.N2804_*`. The tester's script passed on the real programs (one run).
