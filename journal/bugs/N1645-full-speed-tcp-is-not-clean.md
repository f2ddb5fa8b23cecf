# N1645: TCP at full speed does not read clean

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), with `lab/netns/speed.sh` on a quiet machine. Another gave the class.

**How it showed.** In 12 of 12 turns, no packet of one or 16 streams was in a clean block. The runs did not print the reasons. Release 0.4.0 had under 10% (not our own run).

**Cause.** Not traced. Slower runs have shown `tap_blind` ([N1620](N1620-backlog-reads-as-a-bypass.md)), `tap_overflow` until the ring has grown, and `timing_noise`.

**Test.** That script, which measures speed and so is not in the suite.
