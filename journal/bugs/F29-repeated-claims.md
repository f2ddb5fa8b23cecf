# F29: one 30 KB command from a server put all ledger nodes in a crash loop

Status: fixed

**Found by.** A tester (a model), in this round's first check. Its figures are not my own runs.

**How it showed.** The command repeated a claim 10,000 times, and each answer held a checkpoint of 1 MB.

**Cause.** Nothing bounded a command's writes, a checkpoint, or an answer.

**Fix.** A leader takes at most 256 writes, each for another chain, marks of 1 KiB and checkpoints of 4 MiB. An answer holds 8 MiB of
checkpoints, and later claims in it are told to ask again; honest verifiers could reach that too. [ledger-limits.md](../ledger-limits.md)
says why applying keeps looser limits than logging.

**Test.** `Limits.ACommandHasOneWriteForAChain`, `SavedRepeatsOfAClaimGetASmallAnswer`, `ClaimsThatDoNotFitOneAnswerSucceedWhenMadeAgain`,
and `Access.OnlyAChainsVerifierWritesItsVerdicts` on real processes. The tester's script passes.

**Cost.** A verifier that claims many chains with large checkpoints at once may need a second try for some.
