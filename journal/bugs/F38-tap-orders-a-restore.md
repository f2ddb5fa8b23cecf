# F38: a tap could make `status` order a restore, or fail

Status: fixed

**Found by.** A tester (a model), in the round's first check. Its figures are not our own runs.

**How it showed.** `guards/tap_orders_a_restore`, by a made-up revision, or with `--large` by 17 MB of replicas.

**Cause.** A node's report was kept and passed on whatever its role.

**Fix.** A replica trims each report to what the node's role and work allow, before it goes to the leader. The warning that the
ledgers have gone back now needs a mark that the cluster sealed: see N87.

**Test.** `Fixed_F38_tap_orders_a_restore`, in both forms.

**Cost.** None.
