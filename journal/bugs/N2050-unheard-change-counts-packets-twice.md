# N2050: While a new function's witness has not heard of its chain, every packet is counted twice: in its block and as a stray.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** Promise 2, and verdicts.md: a stray is what fits no block. A function was inserted while its witness was cut off from the ledger nodes. Of 1,201 honest
packets, 1,201 came in blocks and 1,201 as strays, and the incident said that 2,402 were unverifiable. It showed in 2 of 2 runs on 2904ccd1, and 1 of 1 on 27175e74. The
control passed once on each.

**Cause.** A packet that passes a blind tap is extra below it. A stray left it uncounted if a block of that time might have it, but only for the reason `tap_blind`.

**Fix.** The same now holds for `settings_changed`, below the first link.

**Test.** `AChange.N2050_*` counted 10,946 of 9,828 packets without the fix. The tester's script passed on the real programs with the fix.
