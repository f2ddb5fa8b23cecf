# N960: a shaper that is fed from a root qdisc's filter made every packet an `inject`

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The exit's interface had a `mirred` filter to an `ifb` device under its root qdisc. 2,000 datagrams arrived once each, and 2,000 were told as injected.

**Cause.** A shaper gives each frame back to its interface, where the point sees it again. The fix of [F81](F81-ifb-shaper-injects.md) looked for shapers only under `clsact`.

**Fix.** `shapers_of` lists the filters of every qdisc and class through which the interface sends.

**Test.** `tests/bugs/kernel/root_shaper_logs_twice.py`, and `WatcherTest.SeesAFrameOnceWhereverItsShapersFilterIs` for a root qdisc, a class and an inner qdisc.

**Cost.** At each change of a watched interface, one or two more netlink requests for each of its classes. Still only `mirred` is recognised.
A tester (a model) measured 5.6 s of CPU for 100 class changes among 3,000 HTB classes, against 0.3 s before.
The fix also widened [N1062](N1062-shared-shaper-hides-frames.md), which is open.
