# G18: `check-export` exits 0 on `INCOMPLETE`

Status: fixed
Class: WRONG

**Fix.** It exits 3, as `verify` does when it cannot vouch.

**Test.** `tests/bugs/clients/export_whole_despite_step_in_outage.py` and `ReleasedDataOpensWhole` check the exit code against the summary.
