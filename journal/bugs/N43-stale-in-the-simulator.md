# N43: Under faults, a verdict is rarely dated before a time up to which its list had been called complete

Status: fixed

**Found by.** A developer (a model), in the batch of 100,000 simulated seeds in [two-gates.md](../two-gates.md).

**How it showed.** Seeds 2013820, 2031388, 2074935 and 2086422, at commit `2e2c660`. Those were not run again. Three more in 40,000 seeds had the
same form: a stray of 0 packets with findings, just after a step of the tagger's wall clock. One was traced.

**Cause.** The stray that takes a block's findings had its start by the wall clock of the block's time, and its end by the present one. After a
step, the later of its two possible ends was chosen by comparing the two clocks, and so could be the earlier.

**Fix.** One function dates all such strays. It finds the end on the timeline, no earlier than the list was called complete, and converts both times by the round's clock.

**Test.** `HomelessFindings.AreDatedByTheirBlocksClockThoughItHasSteppedSince`.

**Cost.** None.
