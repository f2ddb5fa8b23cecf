# H811: verify refuses captures that were made alike, if a firewall rightly blocks a busy protocol that is not IP.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md lists when `verify` stops, and this is not among the cases. A third of the frames are PTP, which a firewall with `--may-drop` blocks. `verify` exits 2 with "capture both alike".
Cause: `form_of` calls any frame that is not IP an unknown tag. Fix: only if `Core` finds IP inside it.

**Test.** `tests/finds/field/blocked_protocol_refused.py`, which is expected to fail.
