# N267: `verify` can accuse honest captures if one's clock steps just where a firewall blocks one of several identical packets

Status: open

**Found by.** A tester (a model), as one seed of its random traffic.

**How it showed.** Three copies 0.7 s apart, of which the firewall blocks one, and a step in its output capture at that moment: a `drop`, or a `reroute` too.

**Cause.** Each capture is lined up by itself. With its clock stepped, that one takes its two copies for the first two, and the exit takes them for the last two.

**Fix.** None. The two captures would have to be lined up with each other, and not each with the entry, or the copies near a step be of unknown contents. Neither was tried. A lead beside it: with only five packets and no `--entry`, a first capture on a bond was accused where a longer one is refused.

**Test.** `Unalike.Open_N267_AClockStepsBesideABlockedCopy`.

**Cost.** None.
