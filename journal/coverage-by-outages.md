# Coverage: one function, and each tagger's own outages

**The problem.** Testers (models) showed six ways in which the figure was wrong; these are their runs, not ours. Shed packets counted nowhere (76% for 24%, V701). A kernel tagger's outage counted twice (55% for 71%, V1302).
A dead tagger's time was not counted until it came back (100% for 33%, V1323). Idle time counted only while unwatched (15% for 53%, V1326). One of several taggers stood for all (Q37). And 0/0 read as 100% (V506).
The old rule kept one span for the chain, and multiplied two shares.

**The rule.** `coverage = covered / (counted + missed)`. Packets add up across hours, so no share is ever averaged. `watched` is a second figure: the time in which all taggers watched, with idle time.
Appends note outages for each tagger (`ledger/outages.h`). A read adds the time that has elapsed, and the time for which the chain is behind (`read_coverage.h`). `shares_of` gives every figure.

## How many packets passed a dead tagger?

Nobody knows. These figures are worked out for three chains, and only the last row was built.

| Estimate | 30 s busy, 30 s dead, an hour idle (truly 50%) | Long idle, and dead within that (100%) | 10 s of each minute busy, dead for 10 of 30 minutes (67%) |
|---|---|---|---|
| The rate of busy time, as before | 50% | 14% | 25% |
| The period's mean rate | 99% | 64% | 67% |
| The last seconds before the outage | 50% | 100% | 100%, or 25% |
| As long a time before it | 50% | 100% | 67%; the test measures 69% |

The third row overstates, which is the worst error. The last needs a tagger's past at every scale: 16 pieces that grow with their age, about 100 bytes in the head.
If traffic began within the outage, the time before says nothing. So the first 5 s after it replace the estimate if they are over twice as busy. Traffic that came and went within an outage stays unknown.
So an estimate is capped at 99.99%, is called one, and stands beside `watched`.

## Counts and shed packets

A tagger knows how many packets it passed unlogged, so its stray now counts them, and later taps' sightings of them are not counted again.
A count's packets travel beside the verdicts, in the append. A verdict for each report lost: it would raise `coverage_lost` for a time whose blocks may yet be judged clean.
A block that turns up later takes its packets off the count or the estimate.

## Wrong guesses

- Each record of a silent tagger moved its watched time on. Its late blocks then looked like a step of the clock. The property test found it: 63% for 90%.
- Each half second's estimate was rounded down by itself, which loses a tenth at 10 packets/s and all at 1. The property test found that too.
- A record settled the time before it as idle. But when all taps restart, a stray of the outage's last moment comes before the record of all of it. V701's control read 85% for 24%, which the property test had not drawn. Only a block settles idle time now.
- Leaving a witness's excused packets out of its strays broke `BusyTroubles`, whose checker wants each excused injection shown. The ledger leaves them out of the total instead.

## Cost

Edition 5's rule stays, in `released_coverage.cc`, since replicas of 0.7.0 must write the same rows. A chain of several taggers pays two bytes each time that its list turns to another.
The time that an append takes was not measured.

## Tests

`DrawnCoverage` draws 40 chains of up to three taggers, with five faults each, against the real ledger and gateway. It plays the verifier itself, and keeps the traffic steady around each fault.
The scripts in `tests/bugs/reports` have the real verifier. There a dead kernel tagger read 53.9% covered for a true 53.6%, and 56.7% for 56.3% after its return.
