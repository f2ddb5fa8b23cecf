# N374: without `--entry`, a long untouched capture could be accused of thousands of drops and reroutes

Status: fixed

**Found by.** A developer (a model), on the real programs, while fixing N345. It is older than that fix.

**How it showed.** With 150,000 packets and the same file on both sides of a function, under about one key in ten.

**Cause.** A later capture reads the earlier one until enough landmarks lie ahead. They were counted in one queue, behind markers far in the future, so the count never fell.
After 65,536 packets the earlier capture was no longer read in time. Packets were then known only by markers, and one that matched by chance moved the timeline.

**Fix.** Markers and digests are counted apart.

**Test.** `Aligner.MarkersFarAheadDoNotKeepItFromReadingTheEarlierCapture`. Four simple captures with steps did not show it, since it takes a chance match.

**Cost.** None.
