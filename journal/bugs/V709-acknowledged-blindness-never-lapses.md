# V709: The acknowledgement of a dead tagger's incident does not lapse.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** Its server stayed unwatched for eleven times as long, and nobody was told again.

**Cause.** Its records have no packets, so its harm stayed 0.

**Fix.** An acknowledgement of lost coverage also keeps the length that it saw, and lapses at ten times that. The first 4 s are left out of both, since a silent tagger's record begins that early. Without that, the script still failed. It takes edition 6.

**Test.** `Acknowledgements.V709_*`. `tests/bugs/reports/acknowledged_blindness_never_lapses.py` passes, and so does its control. It has no mark, since it has not had 20 runs under load.
