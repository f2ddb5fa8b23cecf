# K39: With logs that overrun all the time, a repeated packet can rarely get a wrong finding

Status: open

**Found by.** The project's own list of known wrong answers.

**How it showed.** 14 of 4,000 with `simulate --small-logs` (the project's figure). At `78572f1`, four of the 3,000 seeds from 7,000,001 failed. One had false drops (7001220), one an
untold deed among 116 copies (7002967, of [K31](K31-deed-in-a-stream-untold.md)'s kind), one a wrong count of policy drops (7001424, not traced), and one readers behind ([K57](K57-unknown-or-behind-after-faults.md)).

**Cause.** The false drops are [N542](N542-seam-past-a-lost-run.md). A search of 1,500 played stories, each with small logs, a dense stream and a verifier's outage, gave them once.
It twice gave a replay that was told twice, as it is with large logs too ([K38](K38-deed-told-twice.md)).

**Fix.** N542 is mended. The rest is not.

**Test.** N542 has its own. What is left and traced has the open tests of K31 and K38.

**Cost.** None.
