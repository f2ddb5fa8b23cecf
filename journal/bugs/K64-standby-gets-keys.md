# K64: A stolen spare verifier may be given any chain's key, and a stolen ledger node has the authority's key.

Status: open
Class: SECURITY

**Found by.** The project's own documents admitted it.

**How it showed.** Kill a verifier in a cluster without spares: its standby, on another edge server, is given its chains with
their keys.

**Cause.** Some verifier must hold a chain's key, and with no spare only edge servers are left.

**What was tried.** Giving chains only to spares and their own server would leave a small cluster without verdicts whenever one
verifier is down, which the promises allow but its operator would not expect. A new key for the time away would limit what the
standby learns to that time, at the cost of two `settings_changed` records for each failover. But the standby would still hold another's key.

A second developer (a model) tried the first way, with only spares as heirs. This test then passed, and 20 others failed: with no spare, the chains of a dead, full or
drained verifier stayed where they were. That was undone. Requirement 10 holds in its sense if "its own chains" are those that a server verifies, since the brief trusts "a server for the chains that it serves".

**Judgement,** by a reviewer (a model) that wrote none of the code. It stayed open. Promise 7 needs some other verifier to get a key, and the trust in "a server for the chains that it serves" may cover it from then on.
But promise 10 says that a stolen certificate "gives no other chain's key", and holds "while any node is killed". Here a thief gains keys that the server did not have when it was stolen, only because another node died. No clause says
that a server's "own chains" grow so, and the brief does not say that verifiers must run on edge servers. Both readings are possible, so the stronger stands.

**Fix.** See [taking trust away](../taking-trust-away.md).

**Test.** `Claims.K64_AnEdgeServerNeverGetsAnothersKey`.

**What is left is a limit.** This entry was "with no spare verifier, an edge server gets another's keys when that one's verifier fails", which is fixed. The title now has what remains. Some verifier must get a dead one's keys, and ledger nodes renew the others' certificates. Their own never expire. [The manual](../../docs/security.md) says what each theft gives.
A model that reviewed 27175e74 classed it as a limit, from reading. A second read that the manual states it. It is a choice, and nobody has proved that no better answer exists.

**Reopened** by a review of 144d76e4 (by a model, from reading). It was filed as: limit. A stolen spare gets the key of any chain that fails over, and keeps it after the chain has gone home (promise 10).
Its plan, which is untried: Give a chain a new key whenever it leaves a spare, which no longer costs a gap, and let spares serve only a listed zone or set of chains.
