# N932: after a failed first run, a listing skips a tampering for good

Status: fixed

**Found by.** A tester (a model).

**How it showed.** The first run failed, a packet was altered, and another chain then saved 28 drops that were dated before that run. The next run skipped the
tampering, said `current`, and saved a place past it.

**Cause.** N893 counted the incidents since the start by date, and then paged back that many by the order of saving.

**Fix.** The listing keeps those incidents, not only their number, and prints any that paging back did not reach.
The first attempt also printed those from before a time in `--since`, as a second reader (a model) found.

**Test.** `tests/bugs/clients/late_incidents_displace_tampering.py`, and `test_a_late_listing_keeps_to_the_time_in_since` in
`tests/cli/commands_claims_check.py`.

**Cost.** An incident that is saved between the two reads is printed by the next run too. Those dated over 2 s before the first run count among the
last N, however late they were saved.
