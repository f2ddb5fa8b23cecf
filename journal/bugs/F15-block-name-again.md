# F15: After a restore, a block that was shown clean came again with another verdict

Status: fixed

**Found by.** A tester (a model), on the real programs. The figures below are from its runs.

**How it showed.** The `settings_changed` record had the flow and block of a clean verdict from the lost span.

**Cause.** That record closes the old log, and takes the pool's next number from the verifier's mark. The mark had gone back with
the rest.

**Fix.** A claim now says whether the list ends in a `verdicts_lost` record. The verifier then numbers the old log's pool and
strays on from the sequence number, which has leapt.

**Test.** Every test in `tests/lab/cluster_sim/restore_test.cc` checks names against all that was shown.
`Losses.AreToldToEachOwnerUntilOneHasAddedToTheList` has the ledger's part. The tester's script passes.

**Cost.** That record's block number has 16 digits.
