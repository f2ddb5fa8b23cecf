# N75: `--since 1m` hid fresh tampering when a clock was off

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** With the tagger 5 minutes slow, or the reader 5 minutes fast, a packet altered 7 s ago was missed, under
`current`.

**Cause.** The commands counted back on their own clock, and the gateway on its own. Verdicts bear the tagger's.

**Fix.** The commands send the duration, lengthened by the time since they began, so that pages agree. The ledger moves it by each
chain's skew, and so does the page: [the-taggers-clock.md](../the-taggers-clock.md).

**Test.** `Claims.ADurationCountsBackOnTheTaggersClock`, `test_a_duration_is_not_read_off_this_machines_clock`,
`test_a_period_is_counted_on_the_taggers_clock`, and `tests/bugs/clients/durations_use_wrong_clock.py`.

**Cost.** A skew under a second is ignored. A chain with no verifier has no known skew: in a failover it is behind as well, but a
removed one is not.
