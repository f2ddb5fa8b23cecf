# N379: a failover across a sleep that the machine does not know of gives false findings

Status: fixed

**Found by.** A developer (a model), while fixing [N375](N375-suspended-server-accuses.md).

**How it showed.** As N375, if CLOCK_BOOTTIME stands still too. That stands for a virtual machine that is not told of its pause; no real one was tried.

**Cause.** Neither the tap nor the chain's next owner can see that the tap's clock stood still. A verifier that knew the tap before does.

**Fix.** Each checkpoint notes what the chain's clocks showed at one moment (`ClockNote`). The next owner asks each tap's clock when that was. If they disagree by more than
their errors and drift allow, one has stood still, and the owner does what the last would have done: every tap counts as blind until now. The note hands that moment on
([N590](N590-old-standstill-blinds-failover.md)). The tap's wall clock is no help: it may be set right only after the replay, and an ordinary step would cost coverage.

A standstill is missed if it is shorter than a few milliseconds and a thousandth of the note's age, or than 1 s at a tap that has known of a sleep. It is missed too if every other tap has restarted ([N595](N595-short-standstill-missed.md)).

**Test.** `tests/bugs/verdicts/suspended_server_accuses.py --unaware`, also with `--witness`, and `ClockNote.*`.

**Cost.** A checkpoint has 8 bytes more, and 10 for each tap. A backlog that spans such a standstill reads `tap_blind`, even if it was tampered with.
