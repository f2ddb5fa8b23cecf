# H1213: A link that dropped everything for 5 s is said to lose up to 7.6%.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Steps.** Drop every packet on a link for 5 s, and open the chain
- **Expected.** 100%, or the time of the mean
- **Seen.** "losing up to 7.6% of its packets"
- **Cause.** web/words.js words the mean `chain_drop_rate` as a peak

**What we did.** The sentence now calls the figure a mean over one to two minutes, which it is.

**Test.** `Currency.test_*H1213_*` in `tests/cli/page_currency_check.py`, in Chromium. It fails on the former page.
