# N2421: With `flush`, a source NAT can send a live connection to a stranger, and the diverted packets read clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** permissions.md: `flush` may "translate it anew at the same end". A function that had changed only the source began to change the destination too. From files, 1,450 of 1,500 diverted packets were vouched for (3 of 3 runs).
Live, 500 diverted packets gave no finding, and only 54 were unknown (1 run). It is a regression of 1ff360d4: the earlier build vouched for none from files (2 of 2), and told 500 `modify` live (1 run).
The same page's table of equipment says that any new way is `unverifiable`, so the manual disagrees with itself.

**Cause.** Only read. In `Translations::fit_way`, `may_flush_` now skips `may_be_picked_anew`. H801 needs that only for a connection that was not translated at all.

**What we did.** Only a connection that was not translated at all may begin to be. Any other is held to the same end again.

**Test.** `BothWays.N2421_*`. The script that first showed it passes.
