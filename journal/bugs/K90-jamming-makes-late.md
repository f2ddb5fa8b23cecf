# K90: Jamming together with tampering makes a chain's verdicts late

Status: open

**Found by.** The project's own documents.

**How it showed.** 15.7 s behind in an old live run (the project's figure), which was not rerun. The simulated path shows verdicts past 2 s,
but nothing like that.

**Cause.** A jammed block waits out its MAC's deadline, and a missing packet its limit on top of the jam.

**Fix.** Not tried.

**Test.** `Jamming.Open_K90_WithDenseTamperingLeavesVerdictsOnTime`. Its one seed came to pass, at 1.991 s, with no fix aimed at this.
So it now takes the worst of six seeds, that one included. They give 1.97 to 2.06 s.

**Cost.** None yet.
