# N1126: a small clock step makes a whole export say INCOMPLETE

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** An idle chain's tagger was set back 15 s. The export of a period that ended 30 s later lacked nothing, but said that the clock had stepped over one of its ends.

**Cause.** The fix of [N1035](N1035-wider-export-drops-its-warning.md). `borders_them` in `src/ledger/read_verdicts.cc` looks at sequence numbers, and not at the step's size or the neighbour's date.

**Fix.** [Periods go by the ledger's order](../periods-by-order.md).

**Test.** `tests/bugs/clients/small_step_spoils_far_export.py`.
