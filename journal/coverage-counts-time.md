# Coverage counts time

A tagger that is down counts no packets, so coverage by packets read 97% for a minute of which half went unseen ([P3](bugs/P3-report-overstates-coverage.md)). Nobody knows how many packets passed, so any figure is an estimate. It should err low, and show what it is made of.

| Option | Outcome |
|---|---|
| Packets alone, with a count of `gaps` | ee3e5331. A tester (a model) got 96.4% for a true 46%. |
| Times the share of the ledger's time outside outages | The first trial, with 50.3% in its author's run. But an idle hour after that minute makes it 99%, by arithmetic. And packets that later taps count as strays lower both shares, so a true 50% reads 25%. |
| Times the share of *busy* time | Chosen. Time is watched while blocks have packets, with pauses of up to 1 s, and unwatched where a record says so. Idle time is neither. |
| Weigh each outage by the rate just before it | Not built. It is better for uneven traffic, but its two shares could not be printed and multiplied. |

The figure is covered packets over counted and missed ones. Missed packets are the watched rate times the unwatched time, less those that strays or other taggers counted then. With none that is the product of the two shares.

**Our wrong guess** was that the product itself would do for a chain's `total`. Packets from before an upgrade have no time, so the upgrade's own outage would have cut months of coverage to almost nothing. Only packets that were counted with their time set the rate.

**Where it errs.** An outage on a chain that was in fact idle still costs coverage, and costs a sparse chain more than its share of the clock. While one of several taggers is down, the time is [unwatched](bugs/N4630-quiet-tagger-watches-for-busy-one.md) for all. A burst that falls wholly in an outage is underestimated, as by any method. Packets that an overloaded tagger passes on unlogged count only if a later tap logs them. An outage that is not over is not counted yet, and its chain is behind.

The counts are in `pb::Coverage`, so hours, totals and the last two minutes share one formula (`ledger::overall_share`). They begin with the ledger's rules 2.
