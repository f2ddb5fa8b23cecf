# N267: `verify` can accuse honest captures if one's clock steps just where a firewall blocks one of several identical packets

Status: fixed

**Found by.** A tester (a model), as one seed of its random traffic.

**How it showed.** Three copies 0.7 s apart, of which the firewall blocks one, and a step in its output capture at that moment: a `drop`, or a `reroute` too.

**Cause.** Each capture was lined up by itself, and a copy that was not on time was taken for the first one ahead. With its clock stepped, that capture took its two copies for the first two, and the exit took them for the last two.
A stall of the last link did the same.

**Fix.** Such a copy now goes by the clock of the next packet that has no copies, if that fits all those between. Failing that, it is the first copy that no earlier capture skipped.
Votes use the same clock. With a step at a random place beside the blocked copy, 90 of 480 runs were accused before, and of 800 now only those of N372.

Three first tries failed. Copies after the step still voted by the first copy ahead. In a draining stall, the next packet's clock picked a copy that was sent after that packet. And a copy that had gone round the
function, and came early, was not taken for the skipped one.
Running old and new on the same random chains showed two more. Among dense copies a skip is by chance, and following it gave 667 false drops for 3, so it is not passed on. And a skip must be taken back if that capture takes the copy after all.

This fix caused N420 and made N421 worse. What is left is N371. The lead of five packets on a bond was not tried.

**Test.** `Keepalives.AClockStepsBesideABlockedOne`, `TheLastLinkStallsBesideABlockedOne` and `ADropBesideAStepIsToldOfItsOwnBlock`.

**Cost.** A search of up to 256 packets for each copy that is not on time.
