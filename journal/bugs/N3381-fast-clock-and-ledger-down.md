# N3381: If the ledger, the verifier and all taps but one restart, a fast wall clock hides what that tap's function did meanwhile.

Status: open
Class: CLEAN

**Found by.** A developer (a model). It is what the fix of [N3204](N3204-fast-verifier-clock-excuses-outage.md) leaves, and has been shown only in simulated time.

**How it showed.** The ledger's clock lost 6 s, and the new verifier's wall clock was 1 s fast. None of 50 drops in the one function whose witness had not restarted got a finding. With a right clock they were told.

**Cause.** With no third clock, the tap's lag behind the walls passes for a standstill. By the code the same holds if the last mark was saved over 2 s after its own date and the checkpoint's, as a chain that was behind may have it.

**What failed.** To let such a ledger clear the tap. A true standstill with right wall clocks gives the same readings, and then reads `drop` (`Sleeps.N3204_NorIf*`).
So with the ledger down the backlog may have to stay unproven. The chain that was behind could be mended, if the ledger dated each checkpoint.

**Test.** `Sleeps.Open_N3381_*`, which is expected to fail.
