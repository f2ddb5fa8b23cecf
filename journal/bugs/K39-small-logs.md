# K39: With logs that overrun all the time, a repeated packet can rarely get a wrong finding

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** 14 of 4,000 with `simulate --small-logs` (the project's figure). At commit `b89934c` none of the 1,000 seeds from 6,200,001 fails, which is too few to close it. Shortly before,
an ordinary seed with small logs gave false drops of retried queries, just after a witness's runs had been passed over.

**Cause.** The kinds are those of the default simulator: see [K31](K31-deed-in-a-stream-untold.md), [K38](K38-deed-told-twice.md) and
[N42](N42-untouched-traffic-in-the-simulator.md).

**Fix.** None of its own.

**Test.** None. Only a seed shows it, and seeds play out otherwise after any change to the cluster, so a test on one would fail by chance.
It needs a played story.

**Cost.** None yet.
