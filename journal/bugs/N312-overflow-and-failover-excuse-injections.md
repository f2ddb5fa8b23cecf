# N312: after a long overflow and a change of verifier, a link's injections could read `late_or_injected` for 30 s

Status: fixed

**Found by.** A reviewer (a model), with tests/live_check on `b89934c`: `--attach plain --seed 31204`.

**How it showed.** Every node was paused for 4.7 s, and the witnesses' rings overflowed on a chain of 3,000 packets/s. Its verifier was killed 8 s later. From then until 30 s after the overflow,
injections on the first link got no finding. Each had a verdict of unknown contents, and none was clean. The other hops were judged as usual.

**Cause.** One finding within a lapse made all of that lapse's excused packets count as told (`MissingList::count_as_told`). A checkpoint lists 4,096 of those, and each
further one then excused an extra packet. The reviewer's 25 played stories missed it; in them the packets passed unlogged, and none was lost.

**Fix.** By another developer (a model), in `75240ee`: only a packet's own finding counts. [N225](N225-late-packets-told-twice.md) has what is left.

**Test.** `Overflow.WithOneDropInItExcusesNoLaterInjectionUnderANewOwner`. The live run was not repeated.

**Cost.** None.
