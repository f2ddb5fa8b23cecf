# H603: Adding a gateway on a machine where the default cluster was once tried makes a running cluster refuse every read and change, restarts included, and ask for a restore.

Status: open
Class: CRASH

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** install.md: "Copy the host's bundle over its data folder and restart `up` there ... It joins by itself."
- **What happens:** `gateway-1` joins a running cluster. Every read and change then fails with "the ledgers have gone back in time", at the first gateway too. Stopping the newcomer and restarting all else does not end it. Meanwhile every `/healthz` said `ok` (one run).
- **Cause:** the gateway's `pulse` file is a bare number. `compare_with` (src/control/rollback.cc) raises a lasting alarm for it, where a tap's mark needs a seal. The other cluster's pulse must be the higher, as it is if that one has run for longer.
- **Runs:** 3 of 3. In 207f277 tenants still read, but the operator's token was then refused.
- **Fix for all three:** write the cluster's name into each `state/NODE`. Drop a cache or pulse of another cluster, and refuse its store.

**Test.** `tests/finds/operators/used_gateway_machine_stops_cluster.py`, which is expected to fail.
