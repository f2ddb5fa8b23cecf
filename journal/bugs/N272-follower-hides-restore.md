# N272: A filtered follower was not told that a restore had lost verdicts

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** After a restore that lost a tampered verdict, `observe --follow --verdict tampered` said only `current`.

**Cause.** A stream of verdicts dropped the `lost` flag of its reads, and its filter hid the `verdicts_lost` record.

**Fix.** A status has `lost_chains`. It is set by the stream's own reads, by its search for the last verdicts, and by a record
that arrives live. The commands told of a loss or an expiry once in their life. A follower now tells of each.

**Test.** `LostVerdicts.AreToldToAStreamWhateverItsFilter`, `test_a_follower_is_told_of_each_loss`.

**Cost.** 17 bytes in each status.
