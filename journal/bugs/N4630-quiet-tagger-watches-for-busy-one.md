# N4630: Time counted as watched while a tagger was down, so coverage read 53% for a true 11%.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), from reading the fix of [P3](P3-report-overstates-coverage.md). The figures are of the tests.

**How it showed.** One of two taggers had 99% of the packets, and was down for 90 s of 100. The other's blocks made that time watched as well as unwatched, so `watched` could never fall below a half.
Also, the last second of every outage counted as a watched pause. A tagger that was down every other second read 63% for a true 45%.

**Rule.** No time is both. Watched time is taken back if the record comes after the blocks. Packets of any verdict that lie in unwatched time are not also taken as missed, in proportion to their block's time there.

**Cost.** An hour in which one of several taggers was down throughout has no rate to go by, and its `coverage` is 0. Its `packet_coverage` still tells of the other taggers' packets.

**Test.** `SeveralTaggers.N4630_*` and `LongOutage.N4630_*`, which we saw fail. Several taggers were not tried on the real programs.
