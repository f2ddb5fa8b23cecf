# N1062: a shaper that a `tx` point shares with a device above it hides frames from the point

Status: open

**Found by.** A tester (a model), on the real programs, while trying to break the fix of [N960](N960-root-shaper-logs-twice.md).

**How it showed.** Filters under two root qdiscs fed one `ifb` device: a bridge's with UDP, and its port's with TCP. The port was the exit's point. 2,000 datagrams arrived once each, and all 2,000 read `drop`.
With a shaper for each there was no finding.

**Cause.** A point skips every frame that comes from a shaper which its interface feeds, as one that it has seen. The bridge's frames come from that shaper too, on their first visit.
The rule dates from [F81](F81-ifb-shaper-injects.md), and with the port's filter under `clsact` the case fails without N960's fix as well. That fix extended it to filters under other qdiscs.
A frame that is injected on that path would be skipped too, which was not tried.

**Fix.** None. The kernel program knows only the interface and the shaper, which are the same on both visits. Two rules for the node were weighed, and not built.
Counting the point as blind whenever its shaper is shared would blind interfaces that share one side by side, which is ordinary. Looking for a device above the point would miss tunnels and redirections.
N960's fix stays, because N960 is the worse bug: it takes only one interface that is shaped in the classic way.

**Test.** `tests/bugs/kernel/shared_root_shaper_hides_frames.py`, expected to fail.

**Cost.** None.
