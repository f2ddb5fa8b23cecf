# V102: A counted chain loses the `switched` label, so a migration is critical.

Status: fixed
Class: WRONG

**Found by.** An outside tester (a model), on the programs of 0.7.0. The figures of how it showed are that tester's.

**How it showed.** A verifier with 8 MiB was paused for 3 s, and counted the chain. A migration's copies were then a critical `inject`, and a security group's refusals ordinary drops.

**Cause.** Both labels were worked out from findings and blocks, and a count has neither.

**Fix.** A count asks the same `ExitCopies` as the core ([the rule](../migrations-copies.md)). For drops, the taps at a switched link's ends add each packet's client and service to their tallies ([the rule](../earning-the-switched-label.md)).

**Cost.** Such a tally has 12 bytes a packet in place of 8, which needs edition 6. Until `upgrade finish`, a count labels copies but no drops.

**Test.** The paths `Count` and `CountAndKey` of `Copies.*`, and `Refusals.V102_*`. `tests/bugs/core/count_drops_switched_label.py`, also with `--migration`, has no mark since those cover it. It had none bare in its last two runs.

The core itself can still leave a few drops bare as a count begins or ends, which is [N8600](N8600-refusals-at-a-counts-seams.md).
