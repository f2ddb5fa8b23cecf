# H309: While one of two taggers is cut off, a signed export checks as complete though it lacks blocks of its period.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** export.md, Checking: "Every block that began before `complete_until` has its verdict in the file".
- **What happens:** one of two taggers is cut off. An export of a period that ended 5 s ago checks with exit 0. It lacks 5 to 9 of the period's blocks (over 400 packets), whose verdicts come when the tagger is back.
  networks.md allows for those late verdicts, under a stray. The export's sentence and `check-export` do not. Streams and `/v1/chains` also called such time complete.
- **Cause:** `Parts::complete_through` (chain_verifier.cc) passes over silent taggers, and the export takes `complete_until` from it.
- **Fix:** mark the export `INCOMPLETE` if a tagger is silent in its period.

**Fix.** Exports and reports ask `read_whole_until`. It looks for a silent tagger's records among the newest verdicts, and if there are any, at the period's
end. If both have one, the file has no `complete_until`. A period that ended before the silence stays whole, and every period is whole again once the tagger is
back or taken away. The age of streams and lists still passes over a silent tagger, as networks.md says.

**Cost.** One or two more reads for a chain with several taggers.

**Test.** `Exports.H309_*`. It has not been run without the fix. The tester's script showed the bug before the fix, with 9 of 28 blocks lacking. It then passed,
once with the trigger and once without.
