# N3381: If the ledger, the verifier and all taps but one restart, what that tap's function did meanwhile is of unknown contents.

Status: limit
Class: CLEAN

**Found by.** A developer (a model). It is what the fix of [N3204](N3204-fast-verifier-clock-excuses-outage.md) leaves, and has been shown only in simulated time.

**How it showed.** The ledger's clock lost 6 s, and the new verifier's wall clock was 1 s fast. None of 50 drops in the one function whose witness had not restarted got a finding. With a right clock they were told.

**Cause.** With no third clock, the tap's lag behind the walls passes for a standstill. By the code the same holds if the last mark was saved over 2 s after its own date and the checkpoint's, as a chain that was behind may have it.

**What failed.** To let such a ledger clear the tap. A true standstill with right wall clocks gives the same readings, and then reads `drop` (`Sleeps.N3204_NorIf*`).
So with the ledger down the backlog may have to stay unproven. The chain that was behind could be mended, if the ledger dated each checkpoint.

**Proof of the limit.** One tap has kept its clock, and the ledger's has lost time. In one history that tap's machine stands still for 1 s, and every wall clock is right. In the other it runs on, its function drops the same packets, and the new verifier's wall clock is 1 s fast.
Every steady clock but the tap's has begun again, so all readings agree. The first must not be `tampered`, so the second cannot be.

A slow wall clock hides a standstill in the same way, so right wall clocks prove nothing either ([N595](N595-short-standstill-missed.md)). The backlog is therefore of unknown contents whenever the ledger has changed its leader since the checkpoint. The chain that was only behind is mended, since the ledger dates each checkpoint.

**Test.** `Sleeps.N3381_*` checks that there is no finding, and that a record covers the time.

**Review of the proof,** by a second model. Accepted. An election loses an unknown time too, so the proof covers it. Only a chain with one tap left pays: taps are counted and not machines, so a server's own taps bear each other out.
On the real programs the ledger's leader and the verifier were killed together, and paused together, and every deed was told. The other side of that count was [N4663](N4663-one-machine-bears-itself-out.md). Since its fix machines are counted, and an election loses an unknown time only if the new leader had not asked the last one the time.
