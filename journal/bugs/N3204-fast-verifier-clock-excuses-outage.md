# N3204: After its edge server's restart, a chain of one function gets no finding for the whole outage if the new verifier's wall clock is 1 s ahead of the last one's.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 73ce32a2.

**How it showed.** The promises hold when clocks drift or step, and a tap's trouble excuses only what it can explain. The tagger, the exit and the verifier were down from 2 to 14 s, and the verifier came back 1 s fast, as after a reboot it may.
None of 20 packets that the function dropped from 6 to 10 s got a finding (2 runs of 2), though its witness never failed. With a right clock all were told (1 run). It is a regression: 518afbab told all 20 (1 run).
In three more runs the verifier or the spare was 1 s fast, and logged that a clock "has stood still". Drops and injections of the whole outage were untold. A spare that was 0.1 s fast did no harm (1 run).

**Cause.** `lags_walls` in `ClockNote::recall`. If only one tap has not restarted, its clock is compared with the two verifiers' wall clocks, and their difference passes for a standstill. All the backlog is then blind, and not only that second.
[N595](N595-short-standstill-missed.md)'s second fix names this cost. The manual and the known issues do not.

**Test.** `tests/finds/history/fast_verifier_clock_excuses_outage.py`, which is expected to fail.
