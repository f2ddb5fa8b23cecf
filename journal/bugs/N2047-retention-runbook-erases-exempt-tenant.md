# N2047: The runbook gives `retention 30d` before `retention 400d --tenant acme`, and in that order acme's older verdicts are erased.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs.

**How it showed.** operations.md promises a tenant its own longer time, and has the same order. With 30 s between the two commands, and 1 s for 30 days, all 4 of acme's
verdicts were erased. A ledger erases every 30 s, so a shorter pause loses them less often. It showed in 2 of 2 runs on 2904ccd1, and 1 of 1 on 27175e74. The control
passed once on each.

**Cause.** The manual's order.

**Fix.** Both pages give the longer times first, and say why.

**Test.** `Manual.N2047_*`. The tester's script passes, with and without `--control`.
