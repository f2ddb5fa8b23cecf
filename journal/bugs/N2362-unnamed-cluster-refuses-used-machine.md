# N2362: A machine that ran a trial cannot join a cluster that 207f277 made, however often it gets the bundle that it asks for.

Status: open
Class: OTHER

**Found by.** A tester (a model), on the real programs of aeb6e0c4.

**How it showed.** install.md says that such a node renames its state and starts. The gateway ended with "owner does not say whose it is", and asked for its bundle again, with each new bundle.
It showed in 3 of 3 runs, two with 207f277 itself. In one, a tagger logged the same error and started without setting its cache aside. The control passed once, and so did a cluster of 27175e74. Before the fixes the gateway joined (one run), so it is a regression.

**Cause.** Only read. The set-up folder of 207f277 has no `cluster` file, and only a restore adds one. So `write_owner` names no cluster, and `claim_state` takes a whole bundle for a partial copy.

**Test.** `tests/finds/ledger/unnamed_cluster_refuses_used_machine.py`.
