# V508: After a restore, `port put` says "the taps are ready" though they have declined the chain and lack the row

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Promise.** ports.md: "`put` succeeds once that server's taps have saved the row."

**Cause.** `unheard` (control/unheard.cc) asks only `has_saved` of `audience.taps()`. A tap that declines a chain still saves the revision. `add_taps_behind` asks `has_declined` too. We saw no false finding from it, since the chain is blind there meanwhile.

**Fix.** Name the chain in the audience, and count a tap that has declined it as not having heard.

**Test.** `tests/bugs/site/port_put_succeeds_at_a_tap_that_declined.py`.
