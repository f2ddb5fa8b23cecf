# N4632: A step of a tagger's clock during its outage counted as unwatched time, and hid the outage from `recent`.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tagger was down for 30 s, and its clock went back an hour meanwhile. The chain's total, its hour and its report read 0.4% for a true 29%. `recent` read 90%, with all of its time watched.
A server that boots with a clock that is years out would have spoilt the total for good.

**Cause.** An open-ended record's dates span both clocks on purpose, so that any search finds it. Coverage took them for its length.

**Rule.** An outage lasted no longer than the ledger's own clock has run since its chain was last complete or last grew, whichever was earlier, with 5 s for open blocks. One whose dates are unknown lasted no less than its chain was behind. It is placed on the tagger's present clock.

**What lost.** Going by completeness alone. Four tests of P3 tell a record to a chain that is current, and those outages shrank to 5 s. One late record would have overstated coverage.

**Where it still errs.** Across a change of the ledger's leader that clock may have lost time, so it shortens nothing, and coverage errs low. A step back that the verifier does not notice shortens the outage by as much.

**Test.** `Outages.N4632_*`, which we saw fail.
