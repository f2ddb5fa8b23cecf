# N312: after a long overflow and a change of verifier, a link's injections can read `late_or_injected` for 30 s

Status: open

**Found by.** A reviewer (a model), with tests/live_check on `b89934c`: `--attach plain --seed 31204`.

**How it showed.** Every node was paused for 4.7 s, and the witnesses' rings overflowed on a chain of 3,000 packets/s. Its verifier was killed 8 s later. From then until 30 s after the overflow,
injections on the first link got no finding. Each had a verdict of unknown contents, and none was clean. The other hops were judged as usual.

**Cause.** Not proven. One finding within a lapse makes all of that lapse's excused packets count as told (`MissingList::count_as_told`). A checkpoint lists 4,096 of those, and each
further one then excuses an extra packet ([N225](N225-late-packets-told-twice.md)).

**Fix.** None tried.

**Test.** None yet. 25 played stories did not show it, in which the firewall's witness alone missed 9,000 or 21,000 packets, with a drop before or among them.

**Cost.** None.
