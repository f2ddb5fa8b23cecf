# H827: Without --entry, if a capture has even one surplus frame, packets that only overtook others can be told as injections too.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md, Clocks: without `--entry` a packet "is an injection only if it is one too many and came when nothing was sent". Six are sent and six arrive, two of them swapped: 1 inject. 4 of 400 random sparse captures showed it.
Cause (likely): `Aligner::run_by_count` counts between two markers, and a packet that overtook a run's last one is one too many there. Proposed fix: no injection if a neighbouring run is one short, or the totals agree.

**What we did.** Unless the first capture has more frames than were tagged, none is told as an injection on the first link: one that seems too many in its run may only have changed places with another run's last. Those blocks are `no_evidence`. The cost is that an injection beside as many drops is only a doubt without `--entry`.

**Reopened.** A tester (a model) saw that one surplus frame, even an ARP, brings it back: 2 `inject` for 1 extra frame.

**Second fix.** A stretch's surplus is no injection if a neighbouring stretch is short, whatever the totals say.

**Cost.** Without `--entry`, an injection near such a stretch, or within 30 s after a drop, is only a doubt.

**Test.** `TwoPaths.H827_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
