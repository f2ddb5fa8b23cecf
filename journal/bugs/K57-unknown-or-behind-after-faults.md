# K57: Under faults, blocks are rarely of unknown contents, or readers behind, for too long afterwards

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** In the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md): 31 seeds with a verdict of unknown contents
that the audit cannot justify, 15 of them `no_evidence` after the faults, and 9 others, most of them readers that were behind for 15 s.

**Cause.** Seed 485896 was a wrong reason. Seed 494097, a witness that refuses the new owner for 10 s, was traced by the reviewer (a model)
and not mended. The rest are not traced.

**Fix.** The reason is mended, and a block now gives a tap's trouble before `identical_copies`.

**Test.** None. Only a seed shows it, and seeds play out otherwise after any change to the cluster, so a test on one would fail by chance.
It needs a played story.

**Cost.** None yet.
