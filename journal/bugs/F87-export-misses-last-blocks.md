# F87: An export of a period that had just ended lacked its last blocks, with no note

Status: fixed

**Found by.** A tester (a model), in the first check of 9bb1a7a.

**How it showed.** A packet was altered 0.05 s before `--until`. The export came without a note and without that block.

**Cause.** `complete_until` said that every block which had *ended* by then had its verdict. A period holds every block that
*began* in it, and a block lasts up to 1.5 s.

**Fix.** `complete_until` is now 2 s earlier, and speaks of beginnings. The header's new `clock` marks that. For a header without
it, `check-export` takes the 2 s off itself, so old exports get their note too. Any note is followed by a line `INCOMPLETE`. A
first try changed the `VALID` line instead; the test of released data showed that programs may match it.

**Test.** `Claims.AnExportIsNotWholeWhileABlockOfItsPeriodMayBeOpen`.

**Cost.** A period can be exported whole about 3 s after its end. One new member in the header; the format's number stays.
