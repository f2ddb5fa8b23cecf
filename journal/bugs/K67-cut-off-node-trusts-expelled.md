# K67: A cut-off tap or ledger node goes on accepting an expelled server.

Status: fixed
Class: SECURITY

**Found by.** The project's own documents admitted it.

**How it showed.** By reading, and in the simulated fleet.

**Cause.** An expulsion is news, and a node that is cut off hears none.

**What was tried.** No node can refuse at once what it has not heard of. What can be had is a lease: a node that has been out of
touch for some time refuses other servers, and `server expel` waits that long before it says that it is done. That would stop all
verdicts in a long outage of group 0, which they now survive.

A second developer (a model) looked for a way round, and found none. A tap that is cut off, and one whose group 0 is down, hear the same things. The project promises that in the second case verifiers keep their chains, and a chain's witnesses are on other servers than its
verifier. So a lease breaks that promise, and no lease breaks this one. Passing signed expulsions from node to node would help only where the cut is partial. What the expelled server keeps meanwhile is the logs and the list of the chains that it was verifying, and no other chain's.

**Fix.** See [taking trust away](../taking-trust-away.md).

**The earlier test.** `tests/bugs/operator/withdrawal_goes_unconfirmed.py` and `OperatorApi.K67_*`.

**Reopened.** This entry was "a node that is cut off from group 0 goes on serving an expelled server, and a gateway takes a withdrawn token for 31 s", with the status "fixed". A model that reviewed 27175e74 found this left, in its own words and figures: A cut-off tap or ledger node goes on accepting an expelled server. The fix only names such nodes. Promise 10 says "refused everywhere".

**Not tried since.** A long lease would give a stated time, and would stop verdicts only in a longer outage of group 0. But a node that restarts while it is cut off would have to refuse its verifiers from the start.
`InEffect.Open_K67_*` shows what is left, and is expected to fail.

**It is no limit.** A second model checked the argument. It holds that no node can refuse *at once*. But the lease is a fix, and gives a stated time after which `server expel` can truly say "everywhere".
Its price is availability, which a fault may cost. That verdicts outlast group 0 is the manual's promise alone: the requirements ask only that packets keep flowing, and a tap can forward while it refuses its logs.

**What closed it.** The lease, of 2 minutes: [an expulsion holds after a stated time](../trust-lease.md). It does not cover Raft, so an expelled *ledger* machine can still talk to a ledger node that is cut off. Such a machine has the authority's key, and the manual has the operator replace that.

**Test.** `InEffect.K67_*` and `OutOfTouch.K67_*`. We saw each fail without its part of the fix. The first used to ask the gate for the server's standing, and now sends it a pull, since the lease is by the kind of call.

**Review of the tests,** by a second model. The new test is as strict: it has the same cut and the same 120 s, and a pull must be refused at the gate. The two fixtures that now renew the lease stand for nodes that are in touch, and no assertion of theirs changed.
