# N405: after a witness's restart, a normalizer is accused if payloads repeat

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A function changes nothing and takes 0.5 s. After its witness restarts, TCP that cycles through 7 payloads, and fragmented zeros,
get some tens of `inject` and `drop`.

**Cause.** Packets that entered before the restart are tied to later lookalikes, as shifted or renumbered. Those then leave with no copy left. The wrong tie also seems to cross the
function at once, so packets of other connections, which take 0.5 s, seem overtaken and are told as drops.

**Fix.** While unseen packets may be inside, the witness remembers each packet that seemed to leave normalized. If it then leaves itself, it is in doubt, and the offset that the wrong tie taught is given up.
That alone mended the segments, and left the drops of other connections. So such a tie is also in doubt if it overtakes a packet, until one has surely left that entered after the restart.
A datagram whose id was only guessed no longer has its other fragments refused.
A packet that the function really shifts is known by its IP id. Without one it is [N450](N450-shifted-lookalikes-after-a-restart.md).

**Test.** `tests/bugs/verdicts/restart_makes_normalizer_accused.py`, `Misses.APacketThatAnUnseenOneWasTakenForIsNotAccused`, `NorIsOneThatIsShifted` and `OneThatMayBeUnseenOvertakesNothing`.

**Cost.** A function that gives every packet a new id, and blocks one in the first moment of a log, has up to 4 s `unverifiable`. In those 4 s, one that sends a packet both normalized and as it came gets doubt and no finding.
