# N1443: a witness's restart costs 1.6 to 1.8 s of coverage

Status: not a bug
Class: CAUTIOUS

**Found by.** A developer (a model), in the simulator. Another gave the class. A tap's restart cost 1.4 s at 207f277 (not our run), and the mean over the five taps is now 1.43 s.

**Cause.** Vouching starts again only 400 ms after a gap's shadow has ended by counts. An honest hop may hold an unlogged twin for that long, so a shorter wait would vouch for more dropped copies.

**Test.** `RestartCost.Open_N1443_IsUnderOnePointFourSecondsOnAverage`.

**Proposed as not a bug.** A developer (a model) argues so. The brief says that a fault may cost coverage, and gives a tap's trouble its own time and 3 s. A restart of 0.2 s may so cost 3.2 s, and costs 1.8 s at most.
The 1.4 s was a measurement of a release that vouched for dropped copies in that time, which promise 3 forbids.

**Review,** by a second model. It is no bug. The 1.4 s was measured and never promised. The requirements let a fault cost coverage, and 1.8 s is within a tap's own time and its 3 s. The test's bound of 2 s for each tap must stay.
