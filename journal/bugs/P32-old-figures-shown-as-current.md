# P32: Old coverage and an old report were shown as current.

Status: fixed
Class: WRONG

**Found by.** Two testers (models) of ee3e5331. When an idle chain's tagger restarted, coverage of 8 minutes before showed as "just now", also in `recent` of `GET /v1/chains`. And an open monthly report kept its figures, with no time, under the badge "Current".

**Cause.** The present was reckoned as the last block's date plus the time since the list last grew. An open-ended record grows the list and has no block, so the present jumped back. The report is read once, and did not show its `made_at`.

**Rule.** `recent` ages from the arrival of the verdict that dated the chain (`dated_at`). The report says as of when it speaks, and how to renew it. It does not renew itself, since it is signed and costs its tenant work.

**Test.** `LongOutage.P32_*` in `tests/ledger/long_outage_test.cc`, of which `ThatIsToldLate…` fails without `dated_at`, and `Truth.test_P32_*` in `tests/cli/page_truth_check.py`, which fails on the former page.
