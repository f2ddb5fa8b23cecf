# K42: A modification in a stream of identical packets is told as a sure drop

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** In a live run of `faults`, seed 77205 (not rerun).

**Cause.** The list of other readings was built case by case, and lacked `modify` unless the altered packet was near.

**Fix.** The gate on sureness ([two-gates.md](../two-gates.md)): a finding among copies lists every deed that leaves a copy missing.

**Test.** `Streams.AModifiedCopyIsNoSureDrop`.

**Cost.** Fewer findings are sure. Those with unique packets and no trouble stay so.
