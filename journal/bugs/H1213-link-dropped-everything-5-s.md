# H1213: A link that dropped everything for 5 s is said to lose up to 7.6%.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Drop every packet on a link for 5 s, and open the chain
- **Expected.** 100%, or the time of the mean
- **Seen.** "losing up to 7.6% of its packets"
- **Cause.** web/words.js words the mean `chain_drop_rate` as a peak

**Test.** None yet.
