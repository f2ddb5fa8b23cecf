# N776: in capture files, one dropped copy can read as several drops on two paths of unequal delay

Status: fixed

**Found by.** A tester (a model). The last release has it too.

**How it showed.** Connections take two paths, 200 ms apart. One packet of a stream of identical ones is dropped, and 4 of 20 recordings tell of 2 to 4. With equal paths it is always 1, and with no drop there is no finding.

**Cause.** Not traced. N682 and K38 are like it.

**Earlier tries.** None was tried, for lack of time.

**Fix.** Copies get bounds and are counted: [the design for capture files](../captures-by-counts.md).

**Test.** `tests/bugs/captures/one_drop_on_two_paths_reads_as_many.py`.
