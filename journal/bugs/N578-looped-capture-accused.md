# N578: without `--entry`, an untouched capture of a long loop is accused

Status: fixed

**Found by.** A tester (a model), on the real programs. It is older than the census.

**How it showed.** A loop of 5,000 packets gave about 184,500 injections in 500,000.

**Cause.** Its copies are further apart than the aligner reads ahead. So a packet with the marker of a far later run seemed like no other, and the
aligner jumped there.

**Fix.** Such a packet, if off time, does not jump past a run whose count and time agree on its end, or that needs only one event in the next seven
runs.

**Test.** `tests/bugs/captures/looped_capture_accused_without_entry.py`.

**Cost.** None.
