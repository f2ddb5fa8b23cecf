# H617: `up` does not say why a tap cannot start, and names the wrong port.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** install.md: "If one cannot start, `up` says why".
- **What happens:** UDP 7100 is taken, and `up` says "cannot reach http://127.0.0.1:7101: Connection refused".
- **Cause:** `run_nodes` (src/node/run_node.cc) retries inside the shared process, so `Child::trouble` sees no exit.
- **Runs:** 3 of 3. 207f277 says why.
- **Fix:** add the log's last error to that line.

**Test.** `tests/finds/operators/up_hides_why_a_tap_cannot_start.py`, which is expected to fail.
