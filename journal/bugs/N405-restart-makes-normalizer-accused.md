# N405: after a witness's restart, a normalizer is accused if payloads repeat

Status: fixed

Ended by [lookalikes-as-families.md](../lookalikes-as-families.md). Test: `restart_makes_normalizer_accused.py --fragments`. What follows is from before that.

**Found by.** A tester (a model).

**How it showed.** A function changes nothing and takes 0.5 s. After its witness restarts, TCP that cycles through 7 payloads, and fragmented zeros,
get some tens of `inject` and `drop`.

**Cause.** Packets that entered before the restart are tied to later lookalikes, as shifted or renumbered. Those then leave with no copy left. The wrong tie also seems to cross the
function at once, so packets of other connections, which take 0.5 s, seem overtaken and are told as drops.

**Fix.** In part: segments are mended. While unseen packets may be inside, the witness remembers each segment that seemed to leave shifted. If it then leaves itself, it is in doubt, and the offset that the wrong tie taught is given up.
That alone left the drops of other connections. So such a tie is also in doubt if it overtakes a packet while unseen ones are still coming out. A segment that the function really shifts is [N450](N450-shifted-lookalikes-after-a-restart.md).

The same rule for packets that differ only in their IP id mended the fragments, and was undone. It accused and blinded every function that renumbers packets ([N552](N552-new-key-accuses-renumberer.md), [N553](N553-new-key-blinds-renumberer.md)).
An id has 16 bits, so a match is no proof.

Two more were worked out for fragments, and not built. A mark that moves on from each lookalike to the next, and only excuses the last, cannot bring N552 back. But the ties stay out of step, so the drops of other connections remain.
Going back into step only after several ids in a row have met marks would be safe from random ids, and not from a function that numbers packets by a counter of its own.

**Test.** `tests/bugs/verdicts/restart_makes_normalizer_accused.py --segments`, `Misses.APacketThatAnUnseenOneWasTakenForIsNotAccused` and `OneThatMayBeUnseenOvertakesNothing`. With `--fragments` the script shows what is left.

**Cost.** In a log's first 4 s, a function that sends a segment both shifted and as it came gets doubt and no finding.
