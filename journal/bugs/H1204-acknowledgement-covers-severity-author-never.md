# H1204: An acknowledgement covers a severity that its author never saw.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Open an incident of 2 drops. Drop 400 more, then acknowledge.
- **Expected.** The warning stays unacknowledged
- **Seen.** It is acknowledged, while the panel says 2 packets
- **Cause.** api_acknowledge.cc takes the severity at the time of saving

**What we did.** [An acknowledgement covers what its author saw, and erases no note](../acknowledgements.md). The page sends the severity and the count that it showed, and says so if the incident has outgrown them. The command `acknowledge` cannot know what its user saw, and takes the incident as it is.

**Test.** `Acknowledgements.H1204_*`, `Currency.test_H1204_*`.
