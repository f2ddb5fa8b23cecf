# N1020: after a tap's restart, a dropped retry's block was clean or intact

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A link took 2.4 s, in order. A query was on it while the tap at its far end restarted. The link dropped the identical retry 2.2 s later, and the retry's block was `intact`. With a link of 1.2 s it was `clean`.

**Cause.** A packet sent towards a blind tap is given up after 400 ms, and its group of copies closed then. It was still on the link, so the retry took its arrival and joined no group.

**Fix.** A developer (a model) keeps the group open for as long as the hop may hold the packet: 400 ms after it is seen to be overtaken, or 3 s. The retry joins it, and its block is of unknown contents.
The drop still gets no finding. The logs are also those of a first try that the dead tap lost, and a retry that crossed quickly.

The first attempt failed `Histories.OfTwoEvents`. A group now outlives its first block, and a new verifier's range took in that block, which the last one had vouched for. Leaving every excused block out of a replay's ranges made them differ from the first pass's. A range now never reaches back to a block that did not wait for the retry.

**Test.** `tests/bugs/verdicts/dropped_retry_after_restart_clean.py`, also with `--exit`, and `SlowHops.ARetryThatIsDroppedAfterARestartIsNotVouchedFor`.

**Cost.** The retry of a packet that a dead tap lost shares its excuse, and reads `identical_copies`, until 400 ms after other packets cross again. With no other traffic that lasts 3 s from the lost packet. It was 400 ms.
So a drop of that retry gets no finding, [N1102](N1102-dropped-retry-after-restart-untold.md). The fix does not cover a new key, [N1104](N1104-dropped-retry-after-new-key-clean.md).
