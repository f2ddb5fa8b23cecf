# Reading periods on the tagger's clock

Verdicts are dated by their tagger's wall clock. Durations and an export's `complete_until` were reckoned on the reader's or the gateway's, so a
wrong clock hid tampering ([N72](bugs/N72-export-complete-by-wrong-clock.md), [N75](bugs/N75-durations-use-wrong-clock.md)).

| Option | Why not |
|---|---|
| Count back from the chain's newest verdict | An idle chain has none that is recent, and would show old tampering as new. |
| Ask the chain's verifier at each read | The incident feed spans thousands of chains and verifiers. |
| Keep each tagger's skew in group 0 | A Raft write for each change of 6,000 clocks, to say something that need not be saved. |
| Date verdicts by the ledger's clock | It changes what stored times mean, and they would no longer match the tenant's own captures. |
| Read the skews first, then ask | It doubles the page's and the feed's reads. |

None of those was built. A verifier already knows each tagger's clock, and already reports freshness to each leader several times
a second. The report now holds the verifier's own wall clock, and the skew of each chain that differs from it by over 100 ms. So right clocks cost
about 11 bytes a report.

A filter marks which of its ends were durations, and a query holds the asker's wall clock. The leader moves those ends by the chain's skew, and returns
the skew, so that the gateway matches a stream's news alike. A difference under a second is taken for none, since it may be the query's time on the way.
With right clocks every answer is therefore what it was. An export uses the clock itself, less the age, with no such threshold.

A first version put the wall clock in every poll, and a test of polls' bytes failed. It goes only where a follower has a duration.

## Steps

A removed chain has no verifier to report its clock, and an export must know of steps that are long past ([N184](bugs/N184-clock-step-hides-blocks-from-export.md),
[N185](bugs/N185-removed-chain-durations.md)). So the leader's tick logs each skew that has changed by a second, and the head keeps it with the last 16 spans that the clock skipped or showed twice. Older spans are merged.

| Option | Why not |
|---|---|
| Have the export look at the verdicts next to its ends | A step forward looks like an idle time, and a small step back leaves no trace in a sparse list. |
| Have the verifier save a record for each step | It is exact, but adds a reason that every reader must learn, for a block that does not exist. |
| Note every period that overlaps a span | A step inside the period hides nothing, since all between the first and last verdict is sent. Only the ends matter. |
| Keep whole spans | A clock that was a month ahead for a minute would mark a month of exports. Spans are cut to the time in which the clock differed from the leader's. |

None of those was built. A step is missed if it is under 5 s, is undone between two ticks, or comes before the chain's first tick. It is dated to between when a leader last saw that clock and when one hears of it ([N692](bugs/N692-step-in-outage-unflagged.md)).

The head also keeps the last 16 changes of a second or more, by which a duration is walked back ([N691](bugs/N691-duration-skips-at-step.md)). Where the
clock is not known for certain, a period is the widest that may have been meant ([N690](bugs/N690-removed-chain-wrong-leader.md)).
