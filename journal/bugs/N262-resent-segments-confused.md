# N262: in capture files, resent TCP segments were taken for the lost ones, so a dropped packet's block was clean and a firewall was accused

Status: fixed

**Found by.** A tester (a model), on the real programs. `9bb1a7a` has it too.

**How it showed.** With GRO at the exit, two resent segments stood in for two that a firewall had blocked: `reroute` and `drop`. With TSO at the entry and IPv6, a piece of one frame was taken for a whole packet of another time.

**Cause.** Of several originals with the same bytes, the oldest was taken, and a whole one before any piece, whatever the clock said.

**Fix.** One ranking for wholes and pieces (`whereabouts.h`): on time and nearest, then not yet passed, then passed. In a merged IPv4 frame the ids come first. The clock alone, with its 10 ms of tolerance, left 2 honest runs in 420 of the tester's random traffic accused, where a resend came within a millisecond. With the ids none of 407 was, against 7 of 415 before.

**Test.** The tests of `Resent`. The tester's scripts pass, in all four forms.

**Cost.** In a capture that recuts anything, each TCP segment is also looked for as a piece.
