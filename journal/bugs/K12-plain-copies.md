# K12: If most ledger disks are put back from copies with no `restore`, sequence numbers may be used again, old tokens work, and the loss may never be told.

Status: limit

**Found by.** A model that read the manual's own list of limits.

**How it showed.** Put the ledgers' files back from copies, and start them. A verifier could reuse sequence numbers before a
gateway was heard. With the gateways' disks lost too, a chain's id could be given again.

**Cause.** Copies of every disk look like a power cut. Only a node outside the ledgers can know better, and only gateways were
asked.

**Fix.** In part. A verifier now remembers how far it had saved each list. If a claim finds less, it writes nothing, and group 0
treats that chain as restored (`src/ledger/loss_watch.h`). That is safe to believe, since a server is trusted for its own chains.
A tap's proof of a later change stops all claims until a restore (N87). A verdict group that holds an unknown id makes the cluster
restore itself, and taps remember the highest id (F6).

Two cases are left. If no node remembers, the cluster's whole state is one that it really had, after a real power cut, so no rule
can tell the two apart. And a verifier that was restarted too can write before a gateway that remembers is heard. To close that,
no verdict could be saved after a power cut until every gateway was back. We judged that worse, for a fault that the promises
exclude: they allow only a minority of disks to be rolled back.

**Second opinion.** From a developer (a model) that wrote neither the code nor the argument. The requirements' promises begin: "At most a minority of a group's disks is lost or
rolled back at once." Both cases that are left need most of a group's disks rolled back together, so no promise covers them. The way to put such copies back is `restore --in-place`, which records the loss. I agree too that the first
case cannot be told from a power cut. The expected-to-fail test, which rolled back every disk of the verdict groups and emptied every other witness, asked for what no rule can give, and is removed.

**Test.** `Restores.AVerifierNoticesPlainCopiesOfItsGroupAlone`. The removed case is back as `Restores.K12_*`, which asks what can be had: all that the copies hold is kept, and each block whose verdict was lost is judged again or has a record.

**Cost.** A verifier keeps a number for each chain that it has had.

**A limit.** Its status was "not a bug". It is listed as a limit so that operators meet it, and [the manual](../../docs/reference/backup.md#copies-of-the-files) states it.
