# V107: A witness's restart made a router's last errors a critical `inject`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs. Its figures are not our own run.

**How it showed.** Eight to ten errors were accused in each run of 12 restarts.

**Cause.** The verifier learned that a packet was ICMP by asking its tap later, and a restarted tap no longer knew.

**Fix.** The mark comes with the run; see [the marks](../marking-frames.md). On a chain of edition 5, an extra packet on a routed link whose name is lost is doubted.

**Cost.** None.

**Test.** `MarkedAnswers.V107_*` and `MarkedGroups.V107_*`, in simulated time. `tests/bugs/core/witness_restart_accuses_router.py` passes on the real programs. It has no mark, since it has not been run 20 times under load.
