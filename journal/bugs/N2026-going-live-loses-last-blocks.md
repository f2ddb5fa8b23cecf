# N2026: When a staged chain goes live, its last seconds of blocks get no verdict and no record, and its export checks as whole

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** Promise 2: every block gets a verdict. trying-a-chain.md: "A staged chain runs like any other". export.md: "Every block that
began before `complete_until` has its verdict in the file". A link dropped 300 packets, and a second later the chain went live. None was in a verdict, no
open-ended record stood for them, the list was current, and the export checked with exit 0 and 0 tampered. It takes no fault. Only the operator reads that list.
2 of 2 runs; in an earlier one, 154 of 1,500 packets had a verdict. The control, which removes the chain instead, told all 300.

**Cause.** `end_trial` (control/chain_edits.cc) retires the chain in the command that begins to close it. So its verifier neither finishes nor writes
`chain_removed`, and `LedgerAccess::complete_at` takes every retired chain's list to be whole.

**Fix.** The trial closes like any removed chain. It is marked as evicted, so its name, its VNI and its points pass to the live chain at once, and each tap notes that it has stopped watching.

**Cost.** Its taps and its verifier keep it for 10 s more.

**Test.** `Staging.N2026_N2027_*`. The tester's script passed, with and without its trigger.
