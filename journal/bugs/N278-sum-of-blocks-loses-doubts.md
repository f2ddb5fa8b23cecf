# N278: A line of `observe` that summed several blocks lost their ranges and alternatives

Status: fixed

**Found by.** A tester (a model), by reading the code.

**How it showed.** `blocks 41-43: tampered drop 6 at fw>ids`, when one of those findings allowed another place, or a block outside
the run.

**Cause.** The sum had its own format, with no range, counts of policy or connection. It merged findings by kind, place and
connection alone.

**Fix.** One function formats a block and a sum. Findings merge only if their alternatives agree, and the sum's range holds every
block's.

**Test.** `VerdictPrinter.ASumClaimsNoMoreThanItsBlocksDid`.

**Cost.** None.
