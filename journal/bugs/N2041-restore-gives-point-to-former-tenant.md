# N2041: After a restore, `chain apply` gives a tenant the interface of another tenant's lost chain, and it then reads that tenant's connections.

Status: fixed
Class: SECURITY

**Found by.** A tester (a model), on the real programs.

**How it showed.** Promise 9, and chains.md: no other chain can have a plain point's interface. An interface passed from acme to bolt after the backup, and `status` named
bolt's chain as lost. Applying the output of `chain list --tenant acme --toml`, as the runbook for any change does, said `1 unchanged` and exited 0. Six of acme's
verdicts then gave bolt's addresses, and `status` no longer named bolt's chain. It showed in 2 of 2 runs on 2904ccd1, and 1 of 1 on 27175e74. The control passed once on
each.

**Cause.** An inherited chain gave way to any chain at its points, whoever the tenant.

**Fix.** A tap declines a chain at whose points it runs another tenant's lost chain, and `status` goes on naming both. To hand the points back, add the lost chain again and remove it.

**Test.** `tests/bugs/operator/restore_gives_points_to_former_tenant.py --apply`. The tester's script passes, with and without `--control`.
