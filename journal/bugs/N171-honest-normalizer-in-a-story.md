# N171: an honest function with `normalize` and `reject` could, rarely, get a `modify`

Status: fixed

**Found by.** A developer (a model), in story 2382 of `SeededPermissions`.

**How it showed.** One bare ACK of a server's TCP connection was called altered, before any fault.

**Cause.** Three bare ACKs were inside, and the last two were twins. The function rejected one twin. The first ACK then left ahead of the
connection's SYN, so no offset was known, and the witness took it for the other twin. When that twin left, only the rejected one remained for it.
The witness had kept a trace of its guess, but did not look at it before calling a packet refused.

**Fix.** Such a trace now excuses one bare segment that would otherwise count as refused. The rejected packet stays rejected.

**Test.** `Lookalikes.AWrongGuessDoesNotMakeARefusedPacketOfItsTwin`, and story 2382 in `SeededStories`. Both fail without the fix.

**Cost.** That packet is unverifiable, not clean. A twin that was dropped in the last 30 s gives the same excuse, once.
