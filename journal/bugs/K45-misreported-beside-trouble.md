# K45: beside a tap's trouble, about one tampering in a hundred is told with the wrong kind, hop or connection

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `misreports` in `faults --overlap --json`: 946 of 84,857.

**Cause.** Probably those of K41 and K42.

**Fix.** The gate on sureness should lessen it, but it was not measured again.

**Test.** Those of K41 and K42 stand for it.

**Cost.** None.
