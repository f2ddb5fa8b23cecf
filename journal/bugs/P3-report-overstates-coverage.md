# P3: The signed report said 97% where 45% was clean.

Status: fixed
Class: WRONG

**Found by.** A tester (a model) of ee3e5331, who stopped a server's taps for 30 s of a minute's steady traffic.

**Cause.** Coverage was clean and tampered packets over counted packets. A tagger that is down counts none, so an outage cost nothing.

**Rule.** Coverage is the covered share of packets times the watched share of time, in the report, the hours, `GET /v1/chains`, the commands and the page. Each gives both shares. [The design](../coverage-counts-time.md) has the options.

The tester's script now reads 47.4%, as 94.2% of packets in 49.2% of the time, for a true 44.9%.

**Test.** `LongOutage.P3_*` in `tests/ledger/long_outage_test.cc`, `Hours.P3_*` in `tests/gateway/history_test.cc`, and `Truth.test_*P3_*` in `tests/cli/page_truth_check.py`. The last fail on the former page. A second model saw the others fail with the rule broken.
