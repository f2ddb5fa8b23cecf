# V1201: a count in little memory misses most injections, long after its start

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the programs of 144d76e4. Its figures below are not our own runs.

**How it showed.** With 24 MiB and 30,000 packets/s, 5 to 13% of the injections of a count's first 6 s were told, and about 60% after 17 s.

**Cause.** A hop recalls every name in its first shadow. Its filter could only grow eightfold, and only within the room that the tenant had left, so it stayed at 2,048 words. A full filter mistakes each packet, and recalls it anew.

**Fix.** A filter grows by any whole factor, to a word for two names at its measured rate. A count may always take an eighth of `memory_mib` for that, and another for its tables, however little is free.

**What lost.** To let every filter grow to that eighth at once took 24 small counts from under 21 MB to 25.7. Never to renew a name from a full filter would accuse the last copy of an honest stream.

**Cost.** A count's filters take up to 30 bytes for each packet a second, at each hop. By arithmetic, they still stay full above about 9,000 packets/s for each MiB of `memory_mib`, with two functions. The largest filter serves 6 million.

**Test.** `BusyChain.V1201_*`, which told 47 of 300 without the fix. `tests/bugs/core/counts_filter_stays_full.py` told all 500.
