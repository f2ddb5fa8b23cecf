# N4631: An outage counted only in the hour in which it ended, so earlier hours and months read as all watched.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), from reading.

**How it showed.** A tagger was down from 10:30 to 12:30. The hour from 10:00 had a coverage of 100%, and the next was missing. An outage over the end of a month cost that month's signed report nothing, and it had no shortfall once the tagger was back.

**Rule.** Each hour gets its own part of an outage, as a row with no verdicts. None goes to an hour before the chain was last complete, so a tagger's wrong clock cannot spoil earlier reports. A cursor gives those hours again.

**Test.** `Outages.N4631_*`, which we saw fail.
