# Q27: An edge server whose taps one of the first releases removed still passes for a spare, and gets other servers' keys (left of N2840)

Status: open
Class: SECURITY

**Found by.** A review of 144d76e4 and its journal (by a model), from reading. It has not been shown on the programs. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.

**Plan,** which is untried. Make a verifier a spare only by the operator's word in its record.

**Test.** None in this repository fails for it yet.
