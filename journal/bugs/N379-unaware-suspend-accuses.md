# N379: a failover across a sleep that the machine does not know of gives false findings

Status: open

**Found by.** A developer (a model), while fixing [N375](N375-suspended-server-accuses.md).

**How it showed.** As N375, if CLOCK_BOOTTIME stands still too. That stands for a virtual machine that is not told of its pause; no real one was tried.

**Cause.** Neither the tap nor the chain's next owner can see that the tap's clock stood still. A verifier that knew the tap before does.

**Fix.** None tried. The checkpoint could keep how far each tap's clock is from the tagger's, for the next owner to compare. The tap's wall clock is no help: it may be set
right only after the replay, and an ordinary step would cost coverage.

**Test.** `tests/bugs/verdicts/suspended_server_accuses.py --unaware`.

**Cost.** None yet.
