# K39: With logs that overrun all the time, a repeated packet can rarely get a wrong finding

Status: fixed

**Found by.** The project's own list of known wrong answers.

**How it showed.** 14 of 4,000 with `simulate --small-logs` (the project's figure). At `78572f1`, four of the 3,000 seeds from 7,000,001 failed. One had false drops (7001220), one an
untold deed among 116 copies (7002967, of [K31](K31-deed-in-a-stream-untold.md)'s kind), one a wrong count of policy drops (7001424, not traced), and one readers behind ([K57](K57-unknown-or-behind-after-faults.md)).

**Cause.** The false drops are [N542](N542-seam-past-a-lost-run.md). A search of 1,500 played stories, each with small logs, a dense stream and a verifier's outage, gave them once.
It twice gave a replay that was told twice, as it is with large logs too ([K38](K38-deed-told-twice.md)).

A reviewer (a model) ran 3,000 seeds from 7,000,001 and 4,000 from 7,003,001. Two told a `reroute` at the firewall that nobody did: 7005374 among 267 copies that met other deeds, and 7003977 of untouched traffic, just after a skip of the logs and while the firewall's witness was paused
and overflowed. They were not traced further. One left a drop among 360 copies untold (7001198). The rest were readers behind, or contents unknown, for too long (K57).

**Earlier attempts.** N542 is mended. The rest is not.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). A run that a tap no longer has is a gap, and nothing is guessed about it.

**Test.** `Simulations.K39_AccuseNobodyWithSmallLogs`.
