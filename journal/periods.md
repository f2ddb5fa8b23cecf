# Reads by a duration, under wrong clocks

Replaced by [periods by the ledger's order](periods-by-order.md).

A duration was turned into one span of dates, from samples of the tagger's clock. That hid findings when no sample saw the wrong clock ([N781](bugs/N781-clock-excursion-in-outage-hides-finding.md)),
when one span could not hold the period ([N782](bugs/N782-period-before-step-back-is-empty.md)), and when the clocks that stood in for the tagger's were wrong together ([N783](bugs/N783-two-wrong-clocks-hide-removed-chains-finding.md)).

**The rule.** Two things need no wall clock: a list is in the order of real time, and the ledger's own clock never runs ahead. So a date decides unless those contradict it. `src/ledger/dating.h` holds this.

| Option, weighed by a developer (a model) | Outcome |
|---|---|
| Take in all that was saved within the duration | Not built. It misses nothing, but under right clocks `--since 1m` would show a whole backlog after each outage. It needs a row for each append, too. |
| Widen the one span to the wrong dates | Not built. An end that is an hour ahead takes in all that is saved in that hour. |
| Note where the dates go back, and exempt one side of that place from each end | Built. A list whose dates do not go back is read as before. |
| Place a set-back by the tagger's dates | Built and replaced. After several steps, dates on different clocks were compared. It is now placed by the leader's clock or the ledger's, whichever exempts more. |
| Delete the list of steps and the saved skews | Not done. A step forward leaves no trace in the list, which looks idle. And the ledger's clock loses time, so it can only bound the present from below. |
| Let the verifier mark steps | Not built. See [N850](bugs/N850-lone-block-dated-within-outage.md). |

**The limit of 15 s.** In 300 seeds of the cluster simulator, whose faults last up to 20 s, the latest verdict under a steady clock was 16 s behind an earlier one. A late verdict that counts as a
set-back only adds verdicts to an answer.

**Checks.** `Periods.*` compares every kind of read with the true time of each block, through steps both ways, outages and elections. It passed on 399 seeds, as did its twin, which allows
no other block under right clocks. CI runs 8 of each.
