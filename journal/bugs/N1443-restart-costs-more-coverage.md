# N1443: a witness's restart costs 1.6 to 1.8 s of coverage

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), in the simulator. Another gave the class. A tap's restart cost 1.4 s at 207f277 (not our run), and the mean over the five taps is now 1.43 s.

**Cause.** Vouching starts again only 400 ms after a gap's shadow has ended by counts. An honest hop may hold an unlogged twin for that long, so a shorter wait would vouch for more dropped copies.

**Test.** `RestartCost.Open_N1443_IsUnderOnePointFourSecondsOnAverage`.
