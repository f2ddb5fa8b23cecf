# H624: A chain whose egress is a name that does not resolve passes `--wait` and leaves `status` healthy, while its exit loses every packet.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** the help of `--wait`: "Exit 1 unless a new chain's taps are ready for its packets". operations.md: "It is `DEGRADED` if anything else is amiss".
- **What happens:** exit 0, `healthy` and `/healthz` 200, while the exit loses all 4,513 packets. `tap_lost_total` does count them, and the blocks read `tap_overflow`.
- **Cause:** `confirming_once_able` (src/node/roles/tap_node.cc) waits for the look-up to end, not to succeed.
- **Runs:** 3 of 3.
- **Fix:** report an unresolved next hop as an unwatched point is reported.

**Test.** `tests/finds/operators/unknown_name_counts_as_ready.py`, which is expected to fail.
