# N2605: While the tap after a mirror is down, each packet that is led round the function before it counts as a drop and as an injection.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of d532ee2e, first in a recorded run under faults.

**How it showed.** verdicts.md says that "no packet is counted twice, unless its address or port was changed". A link leads 20 packets round `fw`, and the mirror behind `fw` gets them, while the exit is down.
The findings count 40 packets: a `drop` at `tagger>fw` and an `inject` at `fw>ids` for each, with no `reroute` (5 runs of 5). With the exit up they are 20 reroutes (1 run). 27175e74 did the same (1 run).

**Cause.** Not traced. It seems that only a sighting on the packet's own way makes a `reroute`, and that a mirror's half is a sequel only of its own link's finding. With the exit blind there is neither.

**Test.** `tests/finds/history/reroute_past_mirror_counted_twice.py`.
