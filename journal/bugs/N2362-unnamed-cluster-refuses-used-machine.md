# N2362: A machine that ran a trial cannot join a cluster that 207f277 made, however often it gets the bundle that it asks for.

Status: fixed
Class: OTHER

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** install.md says that such a node renames its state and starts. The gateway ended with "owner does not say whose it is", and asked for its bundle again, with each new bundle.
It showed in 3 of 3 runs, two with 207f277 itself. In one, a tagger logged the same error and started without setting its cache aside. The control passed once, and so did a cluster of 27175e74. Before the fixes the gateway joined (one run), so it is a regression.

**Cause.** An `owner` file that names no cluster was taken for one that had not been copied.

**Fix.** It counts as copied if it has the folder's authority.

**Test.** `RestoreTest.N2362_*`. The tester's script passes, with and without `--control`.
