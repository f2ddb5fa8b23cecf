# N9002: An honest packet was once accused, with an exit down and a verifier restarted.

Status: open
Class: WRONG

**Found by.** A developer (a model), in 1 of [200 simulated stories](../blind-taps-by-name.md). It has not been shown on the programs.

**Cause.** Not traced. It also happens without the rule that those stories tried.

**Test.** None yet.
