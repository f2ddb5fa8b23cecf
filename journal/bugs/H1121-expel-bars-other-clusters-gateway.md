# H1121: Expelling another cluster's server by --gateway bars that name in the current folder's cluster, whose restore then leaves its own server out.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** install.md: "With `--gateway`, a data folder is used only if you name one".
- **What happens.** A test cluster's `gw1` is expelled from production's folder. Production's next restore gives its own `gw1` no bundle.
- **Cause.** `bar` (src/cli/cluster_commands.cc) uses the default folder, and not `client.own_folder()`.
- **Runs.** 3 of 3. **Fix.** Use that.

**Test.** `tests/finds/operators/expel_bars_other_clusters_gateway.py`, which is expected to fail.

**Tried.** The commands can write bars only in a folder that was named, or whose gateways or token they used. In one run nothing was then barred. That change is not yet in.
