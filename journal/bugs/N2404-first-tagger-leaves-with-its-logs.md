# N2404: Taking the first of two taggers off a chain, or reloading a witness just after a new key, hides the last seconds' drops.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs, just before 0a58fc14. [Its runs](../promise-check-after-27175e74.md) are not our own.

**How it showed.** In each case 0 of 40 drops of the last 2 s were told (one run each, with a control). The manual states both, but only a log that a tap has really lost may make a gap.

**Cause.** Not traced. They are what is left of [H202](H202-removed-instance-swallows-drops.md) and [N2004](N2004-reload-after-change-loses-log.md).

**Test.** None yet.
