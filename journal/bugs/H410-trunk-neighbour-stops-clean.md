# H410: On a shared trunk, two packets a second to a neighbour with a shorter max_delay keep a quiet chain from reading clean.

Status: open
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** networks.md: "each chain has ... its own holds."
- **What happens:** Chain a (80 packets/s, 20 ms) is 98% clean. With two packets a second to chain b (3 ms, other `mac_bits`), none of it is, and `status` is healthy.
- **Cause, by the code:** `tag` (gate.bpf.cc) skips every hold that is longer than `mixed_delay`, and b cannot carry a's MACs.
- **Runs:** 3 of 3. **207f277:** has no trunks.
- **Fix:** That of H408.

**Test.** `tests/finds/plane/trunk_neighbour_stops_clean.py`, which is expected to fail.
