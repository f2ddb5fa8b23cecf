# Periods go by the ledger's own order

**The problem.** Readers searched by the dates that taggers gave. To survive wrong clocks, the ledger kept each tagger's skew, its steps, its date of boot, the shift between
leaders and the places where dates went back ([periods.md](periods.md)). Each was a guess from samples, and each missed a case: a lone block in an outage (N850), a clock
that no tick saw (N943), the seconds after an outage (N1125), a false alarm (N1126), a time in a cursor (N941), and a page that second-guessed the gateway (N1127).

**The rule.** A block happened after its chain was last complete without it, and before its verdict reached the leader. The leader knows both on its monotonic clock,
and stamps them on the command. A period is the range of the list that those bounds cannot rule out. `src/ledger/period.h` states it.

| Question | Options, weighed by a developer (a model) | Chosen |
|---|---|---|
| How fine is the clock? | Ticks alone: 5 s of slack at each end, and `--since` a moment ago shows the last test's findings. A tick a second: five times the idle syncs. A stamp on each command: about 10 bytes, and 1 for each write. | Stamps |
| Where is the index? | A row for each append: what the earlier entry refused. In the zones: a slow chain's page spans an hour. Rises in the head, one entry for each second of growth, moved to a row every 32: about 3 bytes an entry, by arithmetic 3% of the fleet's bytes. | In the head |
| Incidents | Through the verdicts' index: they could not outlive it. Two times in each row. | Their own times |
| Dates | Labels alone: an export of the true hour lacks what a wrong tagger dated. The ledger's wall clock alone: a date copied from a verdict finds nothing if either clock was wrong. Also counting back from the asker's clock: every outage since would widen each old period. | The union of the first two |
| `until=1h` | The ledger's clock loses outages, so counting back on it ends too early, and hides. Never ending before the last election makes `until` useless. | Each step forward of the calendar counts as time that passed |
| A follower that begins while a group is silent | Wait for all groups: one group's outage silences a pager. Keep the start in the gateway's memory, on its steady clock, and give no cursor until all have answered. | The second |
| Outages | Count none: `--last 0` then repeats older incidents, which N852's script showed. Let verifiers carry the clock over: a stolen one could age everybody's verdicts. | Counted if the same boot of one machine leads again, and its wall clock agrees |
| Old lists | An index made from their dates would be the old guess again. | Dates, widened by the last saved skew |

**Deleted.** `dating.cc`, `clock_watch.cc`, exemptions, the clocks in reports of freshness, times in cursors, `clock_skew_ms` and the page's skews.
Old ticks told blackouts by those clocks, and replicas must agree on positions when they replay an old log, so `released_ticks.cc` keeps that much.

**One comparison of clocks is left.** A chain that a restore lost has no list, so a date that its fast tagger gave cannot be placed (N1121). The heir's first block
shows how far that tagger ran ahead of the ledger. That only ever adds a `lost` note.

**What it costs.** A period shows more than was asked: up to 2 s of saving before it and 5 s after it in the simulator, and a whole backlog. A search by date is complete
only if the tagger's clock or the leader's was right; with both wrong nothing recorded the true date.

**Wrong guesses.** A new group knew itself by a clock of 0 at its first tick. Stamps move the clock first, so it took unsealed cursors for a week, until an old test showed it.
I first made the union end by end, as the exemptions were; on paper, one verdict dated 1970 then belongs to every earlier period.

**Checks.** `Periods.*` holds reads by durations and by dates to each block's true time, through steps, outages and elections. `TimeIndex.*` covers restarts, expiry and a list that an earlier release began.
