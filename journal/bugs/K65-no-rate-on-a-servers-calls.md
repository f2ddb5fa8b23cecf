# K65: nothing limited a stolen server's calls to the ledgers, and it could pass off a flood as light or spend a tenant's turns

Status: fixed

**Found by.** The project's own earlier checks; it was on the list of known bugs.

**How it showed.** By reading the code. The ledger believed a command's `bulk` flag, and a tenant's queue took all that any of its servers
sent.

**Cause.** The rules of fairness lived in the honest verifier's `WriteQueue`, and the ledger held nobody to them.

**Fix.** A ledger node gives each ordinary server 64 MiB a second of requests and answers, with 8 KiB for each call (`Rations`), whatever
the method. And it holds each to twice what a `WriteQueue` allows itself (`WriteLanes`): more, or heavier, light commands count as bulk, and
a server has about 2 MiB in a tenant's queue. A fixed rate of verdicts was my first idea, but any rate that an honest busy verifier needs is
enough to fill the thread.

What one allowed command may cost is [N23](N23-costliest-command-forces-election.md), and what reports may hold is
[N22](N22-reports-fill-leaders-memory.md).

**Test.** `WriteLanes.*` and `Rations.*`. They test the two rules alone; on real processes I have checked only that honest clusters pass
them.

**Cost.** A refused request has still been received. A verifier that catches up with over 2 MiB of light writes in one group waits in one
tenant's queue.
