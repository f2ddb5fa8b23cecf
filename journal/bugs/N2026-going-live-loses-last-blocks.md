# N2026: When a staged chain goes live, its last seconds of blocks get no verdict and no record, and its export checks as whole

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 2904ccd1.

**How it showed.** The brief's promise 2: every block gets a verdict. trying-a-chain.md: "A staged chain runs like any other". export.md: "Every block that
began before `complete_until` has its verdict in the file". A link dropped 300 packets, and a second later the chain went live. None was in a verdict, no
open-ended record stood for them, the list was current, and the export checked with exit 0 and 0 tampered. It takes no fault. Only the operator reads that list.
2 of 2 runs; in an earlier one, 154 of 1,500 packets had a verdict. The control, which removes the chain instead, told all 300.

**Cause.** Only read. `end_trial` (control/chain_edits.cc) retires the chain in the command that begins to close it. So its verifier neither finishes nor writes
`chain_removed`, and `LedgerAccess::complete_at` takes every retired chain's list to be whole.

**Test.** `tests/finds/clients/going_live_loses_last_blocks.py`, which is expected to fail.
