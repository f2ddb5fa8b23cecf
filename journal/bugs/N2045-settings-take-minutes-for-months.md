# N2045: `retention = "6m"` in the settings file founds a cluster that keeps verdicts for six minutes, with no warning.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs.

**How it showed.** operations.md: "Erasing cannot be undone, and `m` means minutes, so a time of less than a day needs `--yes`." The deploying guide sets the time in the
settings, where there is no such guard. `init` exited 0 and did not mention it, and `status` gave 360 s. The script does not wait for the erasure. It showed in 2 of 2
runs on 2904ccd1, and 1 of 1 on 27175e74. The control passed once on each.

**Cause.** Only the `retention` command guarded against a short time.

**Fix.** A settings file cannot found a cluster with less than a day. Clusters that exist are not affected.

**Test.** `SetupTest.N2045_*`. The tester's script passes, with and without `--control`.
