# N1062: a shaper that a `tx` point shares with a device above it hides frames from the point

Status: fixed

**Found by.** A tester (a model), on the real programs, while trying to break the fix of [N960](N960-root-shaper-logs-twice.md).

**How it showed.** Filters under two root qdiscs fed one `ifb` device: a bridge's with UDP, and its port's with TCP. The port was the exit's point. 2,000 datagrams arrived once each, and all 2,000 read `drop`.
With a shaper for each there was no finding.

**Cause.** A point skips every frame that comes from a shaper which its interface feeds, as one that it has seen. The bridge's frames come from that shaper too, on their first visit.
The rule dates from [F81](F81-ifb-shaper-injects.md), and with the port's filter under `clsact` the case fails without N960's fix as well. That fix extended it to filters under other qdiscs.
A frame that is injected on that path would be skipped too, which was not tried.

**Fix.** The visits differ in one bit of the kernel's frame, which the shaper sets and the next tc action clears. The program [now reads it](../auditing-points.md#a-shared-shaper).

**Test.** `tests/bugs/kernel/shared_root_shaper_hides_frames.py`.
