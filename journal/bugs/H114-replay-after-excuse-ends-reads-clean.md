# H114: A firewall's replays read clean 21 s after its witness restarted and 45 s after a second new key, long after those excuses have ended.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: a tap that was down excuses extra packets "for 3 s more", and what it excuses is `unverifiable`. operations.md: a second new key costs 33 s.
- **Seen.** A plain firewall replays ten packets 21 s after its witness restarted, though the tap above was never blind. Another does so 45 s after a second new key. No finding and no doubt.
- **Cause.** As H102: `take_none` recalls what passes in a shadow or while forgetting, as if it were blocked, and `kBlockedKept` keeps it for 33 s more.
- **Runs.** 3 of 3, on both chains. 207f277 tells all twenty.
- **Fix.** As H102. Where the link above shows that no twin entered, it is an `inject`.

**Test.** `tests/finds/core/replay_after_excuse_ends_reads_clean.py`, which is expected to fail.
