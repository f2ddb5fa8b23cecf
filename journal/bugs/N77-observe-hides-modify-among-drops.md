# N77: `observe` never showed an altered packet in a run of blocks with drops

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** The line read "drop 1; drop 1; drop 1; and 118 more".

**Cause.** A line shows its first three findings, of whatever kind.

**Fix.** It also shows the first of each other kind.

**Test.** `VerdictPrinter.ShowsEveryKindHoweverManyFindingsComeFirst`.

**Cost.** A line may have six findings.
