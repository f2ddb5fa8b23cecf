# N2043: A backup that was taken while a ledger server was expelled is refused after that server's admission, and the error does not say why.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs.

**How it showed.** backup.md: a restore needs the backup and the settings, "and nothing else". With three ledger nodes in the settings, `restore` said `3 replicas need 3
ledger nodes, and there are 2`, with `--force` too. It names neither the server nor its expulsion, and `server admit` needs a running cluster. It showed in 2 of 2 runs on
2904ccd1, and 1 of 1 on 27175e74. The control passed once on each.

**Cause.** The expelled were named only on success.

**Fix.** The refusal names them, and says to give the rebuilt machine new names. A restore still cannot know of a later admission, and must not guess it.

**Test.** `RestoreTest.N2043_*`. The tester's script passes, with and without `--control`.
