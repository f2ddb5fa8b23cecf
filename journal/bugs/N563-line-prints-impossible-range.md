# N563: a verdict's line could print a range that wrapped round

Status: fixed

**Found by.** A lead from reading the code, checked by a developer (a model). It was shown only in a unit test: no honest verifier is known to write such a range.

**How it showed.** Block 1 with two blocks before it read `somewhere in blocks 18446744073709551615 to 2`.

**Cause.** Since [N490](N490-ledger-refuses-a-range.md) a ledger may save such a range, and readers must cut it to fit. The JSON did, and the line did not.

**Fix.** Both use the same two functions.

**Test.** `VerdictLine.CutsARangeToFit`.

**Cost.** None.
