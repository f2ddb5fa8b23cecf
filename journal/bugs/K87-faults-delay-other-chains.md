# K87: chains that a fault did not touch can get their verdicts seconds late

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `others_delay_ms` in `faults`: up to 5.5 s.

**Cause.** Not traced. The ledgers' stalls of F36 and F37 may have been part of it, but it was not measured again.

**Fix.** Nothing was tried: the bugs of grade 1 came first.

**Test.** None fails every time. It shows only when real cores are short, which the simulator does not model, and no test may
check speed.

**Cost.** None.
