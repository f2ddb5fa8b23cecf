# U14: The refused commit f0fae264 had five open WRONG entries with no tests, of which up to four may be in this commit too.

Status: fixed
Class: WRONG

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

The refused commit f0fae264 had five open WRONG entries with no tests, of which up to four may be in this commit too. The fifth, N1831, a surplus finding, was that work's own regression. The others' text could not be read.

**How to see it.** no test

**Closed.** That commit's entries were recovered. Its five wrong answers are [N1804](N1804-first-block-names-no-connection.md), [N1805](N1805-the-last-promise-check.md), [N1830](N1830-replay-after-a-short-checkpoint.md), [N1831](N1831-unlogged-packet-told-beside-a-replay.md) and [N1951](N1951-age-short-by-milliseconds.md).
Each is now tracked by itself. Closing this entry fixes none of them.
