# N2605: While the tap after a mirror is down, each packet that is led round the function before it counts as a drop and as an injection.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e, first in a recorded run under faults.

**How it showed.** verdicts.md says that "no packet is counted twice, unless its address or port was changed". A link leads 20 packets round `fw`, and the mirror behind `fw` gets them, while the exit is down.
The findings count 40 packets: a `drop` at `tagger>fw` and an `inject` at `fw>ids` for each, with no `reroute` (5 runs of 5). With the exit up they are 20 reroutes (1 run). 27175e74 did the same (1 run).

**Cause.** A mirror's extra half fits no half of another hop, and was a sequel only beside its link's. With the link's end blind, that has none.

**Fix.** An extra packet at a mirror is also a sequel if its bytes are missing further up, once for each missing packet. The finding is the `drop`, with `reroute` under `or`, since no tap saw whether the packet went on.

**Test.** `Excuses.N2605_*`, which failed without the fix. The tester's script now passes on the real programs, with and without its trigger (one run each).
