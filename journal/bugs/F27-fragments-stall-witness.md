# F27: a thousand fragments from one tenant stalled a shared witness for up to 22 s

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures are from its runs.

**How it showed.** 969 fragments cost the witness 5 to 22 s, on the thread that forwards for every tenant. Odd fragments under `nat` also gave
`tap_overflow` at 60 packets/s, which was only suspected.

**Cause.** Fragments were tied only as pieces, so empty ones never were, and stayed to hide others. Each later fragment was then tried against every
pair of overlapping ones, and each try scanned them all again. The untied ones left traces that matched later ones, hence the `tap_overflow`.

**Fix.** A fragment that is cut as it was is tied like any whole packet. Pieces are found through an index by offset. Every search draws on one budget
for the chain, and a packet whose search runs out is excused alone, by count. Hashes are keyed, since a tenant could also have filled a table with
collisions. See ../permissions.md, "Ties without guesses".

**Test.** `Pieces.AnOddFragmentThatLeavesUntouchedIsTied` and `Pieces.ASearchThatRunsOutOfBudgetExcusesOnlyItsOwnPacket`. With the tester's script the
neighbour's slowest packet now takes 13 ms, in our run.

**Cost.** A function that alters fragments densely, with thousands inside, uses up the budget, and gets unknown contents and an incident in place of
some findings.
