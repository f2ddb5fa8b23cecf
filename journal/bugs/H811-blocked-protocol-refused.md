# H811: verify refuses captures that were made alike, if a firewall rightly blocks a busy protocol that is not IP.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md lists when `verify` stops, and this is not among the cases. A third of the frames are PTP, which a firewall with `--may-drop` blocks. `verify` exits 2 with "capture both alike".
Cause: `form_of` calls any frame that is not IP an unknown tag. Fix: only if `Core` finds IP inside it.

**Fix.** A form is a wrapping only if the other capture has frames in its place. The proposed fix would have stopped refusing a tag that hides the IP header, and still refused a firewall that blocks IP-in-IP. A flood of injected frames is now a finding too, where it was a refusal.

**Cost.** None.

**Test.** `Around.H811_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
