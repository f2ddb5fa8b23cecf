# N269: N261's fix made a running node take an expired or renamed certificate into use, which locked it out

Status: fixed

**Found by.** A tester (a model), on this round's fixes. Its figures are not our own runs.

**How it showed.** An old bundle that was copied again, or a new one with another `server`, left the cluster `stuck` at the next renewal. `9bb1a7a` passed both.

**Cause.** Any certificate that differed from the one in use was taken up.

**Fix.** One that is past half its life, or differs only in its date, is overwritten as before. One for another server or host waits for the restart, as a new authority does.

**Test.** `old_bundle_locks_running_node_out.py` and `staged_bundle_locks_running_node_out.py` in `tests/bugs/operator`.

**Cost.** A node whose staged bundle waits for a restart does not renew, so the restart must come within the week. A bundle that lowers `capacity_pps` is still taken up at once, which the tester suspects locks the node out until its restart; that was not run.
