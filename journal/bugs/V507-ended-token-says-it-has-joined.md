# V507: After a restore or an expulsion, `join` with the old token exits 0 and says that the server has joined

Status: open
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** As the title says.
It showed in 4 of 4 runs, and its control passed 2 of 2.

**Promise.** install.md: "A used, expired or expelled token is refused with the cause". src/setup/README.md says the same of one from before a restore.

**Cause.** `join_cluster` (setup/join.cc) finds the token in the folder's `joined`, and answers without asking the cluster. After a restore the server is in no list unless it had chains, so `status` is healthy too.

**Fix.** Keep the key's request, and ask again. Or say that this folder joined earlier with this token, and that nothing was checked.

**Test.** `tests/bugs/site/ended_token_says_it_has_joined.py`.
