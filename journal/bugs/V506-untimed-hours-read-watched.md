# V506: After the upgrade, a report says that 100% of an earlier outage was watched.

Status: fixed
Class: WRONG

**Found by** a tester (a model), on the real programs at 144d76e4. The figures of how it showed are from that report, and not our own runs.

**How it showed.** The tagger had been down for 60% of that time, under 0.6.0.

**Cause.** Those rows have no times, and 0 of 0 read as 1.

**Fix.** A period with a packet that no release timed has no `watched`, and its `coverage` is null. The command and the page say that both are unknown. `watched` is left out and not null, since 0.7.0's `hours` cannot read a null there.

**Cost.** The lifetime total of a chain from before 0.7.0 has only `packet_coverage`.

**Test.** `Coverage.V506_*` in `tests/ledger`, and `test_V506_*` in `tests/cli/page_truth_check.py`. `tests/released/check.py` checks the hours that earlier releases stored. The tester's script needs a build of 0.6.0, and was not run again.
