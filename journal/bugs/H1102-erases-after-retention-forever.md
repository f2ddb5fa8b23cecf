# H1102: A ledger leader that is cut off for a moment erases verdicts after retention forever has exited 0.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of 27175e74. The figures are its own.

**How it showed.** A short time was taken back while a verdict group's leader was cut off from group 0 for 3 s. The command exited 0, and about half of the
verdicts were erased after that.

**Cause.** A leader erased by settings up to 2.8 s old, and the command waited for nobody. The command line would have ignored a wait too.

**Fix.** Each tick logs the revision that it goes by, and no leader erases by an earlier one than its group has logged. The command waits until every group has
logged its revision. Waiting alone would not do: a follower with the old time could take over next.

**Cost.** `retention` exits 1 while a verdict group is down.

**Test.** `Retention.H1102_*`. The tester's script passed on the real programs.
Its control passed too. Our own test failed with the fix switched off.
