# V505: A restore makes a tap forget a guest that was accepted after the backup

Status: open
Class: CAUTIOUS

**Found by.** An outside tester (a model), on the programs of 144d76e4. All that follows is from that report, and no figure is from a run of our own.

**How it shows.** The chain stays blind, also once applied.
It showed in 3 of 3 runs, and its control passed 2 of 2.

**Promise.** backup.md: "A restore by itself changes nothing that a tap does", and `status` names the chains that differ.

**Cause.** `replace_nodes` keeps the backup's bindings. `Bindings::recall` (kernel/saved_bindings.cc) takes the tap's own for an old disk's, and overwrites them. After a restore it is the cluster that is old. The chain's settings are equal, so it is not named; `status` only says that the tagger cannot watch. Applying it with `reserved` again should end it.

**Fix.** On a changeover, let a tap's own bindings win, and use the backup's only where it has none.

**Elsewhere** (read). `claim_state` sets another cluster's cache aside, but not its `bindings`, which go by chain id and name.

**Test.** `tests/bugs/site/restore_unbinds_accepted_guest.py`.
