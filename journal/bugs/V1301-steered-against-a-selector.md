# V1301: Packets that were steered into a function against its selector read as injected and dropped.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the tenant's page. Its figures are not our own run.

**How it showed.** 248 UDP packets through a function that selects TCP gave 242 `inject`, 242 `drop` and 6 `reroute`.

**Cause.** Such a packet enters the next link twice, from the tagger and from that function, and comes out once. The exit took the oldest entry, which is the tagger's. The one that was left had come out of the function, and so could not be the other half of the extra packet before it.

**Fix.** Where two copies are inside a link from different points, an exit takes the lower point's. They keep their times, so no limit changes.

**Cost.** A count still tells the two halves apart, as it does at any fork.

**Test.** `WrongSelection.V1301_*`, in simulated time. `tests/bugs/core/steered_against_a_selector.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
