# H1121: Expelling another cluster's server by --gateway bars that name in the current folder's cluster, whose restore then leaves its own server out.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run.

- **Promise.** install.md: "With `--gateway`, a data folder is used only if you name one".
- **What happens.** A test cluster's `gw1` is expelled from production's folder. Production's next restore gives its own `gw1` no bundle.
- **Runs.** 3 of 3.

**Cause.** The bars were written in the default folder, whichever cluster the command had reached.

**Fix.** `server expel` and `node remove` write them only in a folder that was named, or whose gateways or token they used. `server admit` refuses without such a folder or a settings file.

**Test.** `tests/bugs/operator/expel_bars_other_clusters_gateway.py`. The tester's script passes, with and without `--control`.
