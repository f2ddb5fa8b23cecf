# N91: `node remove` of a ledger node rotated none of the keys that it held

Status: fixed

**Found by.** A tester (a model), on the real programs of 9bb1a7a. The figures below are from its runs.

**How it showed.** `changed: 0`, and the removed disk had the chain's present key.

**Cause.** Only taps and verifiers counted as holders of keys.

**Fix.** Removing a ledger node rotates every key. Doing the same in `server expel` would have been useless, since that server's
replica may apply the very command, and the keys come from the command. So the expulsion notes that keys are owed, and the
controller rotates them once every running ledger node has heard of it.

**Test.** `Expulsions.RemovingALedgerNodeRotatesEveryKey`, and `Restores.AnExpelledLedgerNodeNeverSeesTheNewKeys`, which searches
that node's disk. The tester's script passes.

**Cost.** About half a second of `unverifiable` blocks on every chain, for each ledger node that is removed or expelled. A stolen
ledger node still has the authority's key, so the manual's further steps remain.
