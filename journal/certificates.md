# What a certificate is good for

## The problem

In 0.2.0 a certificate said only that its holder belonged to the cluster. It lasted 20 years and could not be revoked. An
outside check used a witness's certificate to read another tenant's key and to replace the operator's token, and saw a
removed node rejoin within 3 s (not our own runs). The promise is that a stolen server costs only its own chains.

The options marked "not built" were weighed on paper only.

## What the certificate names

| Option | Outcome |
|---|---|
| The server and its roles | Not built. A thief could take a node's name before that node first starts, or register a thousand verifiers and collect failovers. |
| **The server, its host, and each node's name, role and capacity** | Chosen. "Is the caller this chain's verifier?" is then a look into the certificate. Adding a node needed `init` anyway. |

The nodes of a server share the identity, but each process keeps and renews its own copy of the file, so no process waits
for another's lock. With one process a server, that becomes one file and nothing else changes.

## Where calls are checked

The first plan gave every handler the caller's identity. That would have changed each `serve`, and left each handler free
to forget. Instead a `Gate` sits in the runtime, and handlers see only what it lets by. A method without a row in the table
is refused, and so is one whose row asks for an inspector that nobody installed.

**Writes.** A ledger node could check each append against the chain's assignment. But after a restart with group 0 down it
knows no assignments, and verdicts would stop. So only the claim is checked that way. The gate hashes the verifier's owner
number with the names in its certificate, and an append or a freshness report counts only under the owner of the last
claim. No stored format changed.

**Pulls.** Refusing a whole pull looked simplest, but one pull serves all the chains of a tap and a verifier, and the two
hear of a move at different moments. Dropping the subscription of a verifier that has lost a chain is worse: the tap's
`through` would move on with no runs, and the old verifier would save drops that never happened. So a subscription that
comes too early is withheld, and a session that loses a chain is ended.

**Syncs.** The gate learns of an expulsion through the node's agent. A replica applies the same command a moment earlier,
rotates the keys, and answers the syncs that it holds, the thief's among them. So a sync is also judged on its way out,
against the replica's own state.

What the gates cost in 1,000 simulated clusters under faults (`simulate --seeds 1000`; no seed failed in any row):

| | Claims refused | Recovery after the last fault: median, p99, worst | Clean verdicts |
|---|---|---|---|
| No gates | 18 | 1.10, 5.05, 6.30 s | 307,200 |
| A claim is judged by the ledger node's agent alone | 701 | 1.45, 5.35, 9.25 s | not noted |
| **Also by its replica of group 0, and may wait 0.5 s for either** | 62 | 1.20, 5.30, 9.25 s | 305,324 |

We had guessed that a ledger node always hears of a move before the verifier's claim arrives. It does not when group 0
has just changed leaders, and a refused verifier waits 2 s. What remains is probably taps that hear of a move late, which
was not measured apart. A grant signed by the controller and shown by the verifier would spare them that, at the price
of a second kind of credential. Not built.

## Expiry without trusting a clock

| Option | Outcome |
|---|---|
| X.509 dates against each node's wall clock | Not built. One step forward makes a node refuse everybody, and a cluster that was off for a week never starts. |
| Each node keeps a clock that may run only a little fast | Not built. After a long outage a new node's clock is far ahead of the old ones', and it refuses them. |
| **One replicated clock, which follows the leader's wall clock at up to twice real time** | Chosen. In the simulator, after a step of a year on every ledger node it gained under 41 s in 20 s. |

The clock starts at the date in the first leader's certificate, since that leader's wall clock may be wrong too. The X.509
dates are still set, for the gateways' clients.

## Who signs renewals

The ledger nodes do, with the authority's key. They are trusted, and hold every chain's key already. The price is that a
stolen ledger node calls for a new authority. An intermediate authority for each ledger server could be revoked alone, but
the certificates that it had renewed, a fifth of the fleet's, would go with it, and 0.2.0's roots allow no intermediates.
Not built.

## Coming back

An expulsion could refuse "certificates made before now", but the two dates come from different machines, and a fast clock
at set-up would let the thief in. So it refuses all of them, until `server admit` makes a new key and names that
certificate's enrolment as the first that counts.

## Failover gives keys away

A verifier gets a chain's key with the chain. The controller chose the least loaded, so a thief who claimed a huge
capacity and no load would get every orphan, and could orphan more by reporting loads for others' chains. Now capacity is
capped by the certificate, a load is believed only from the chain's verifier, and a chain goes to a stranger's edge server
only when no spare and none of its own servers can take it, and then not by claimed load. Each chain remembers who has held
its present key, so an expulsion also rotates the keys of chains that have long gone home. Rotating at every move would
need no such list, but a new key costs a chain some verdicts, and moves must be seamless.

## Seen on real processes

Five bundles on loopback addresses, made and run by 0.2.0, were upgraded one at a time under the same authority; the old
verdicts stayed, and new ones were clean. `server expel` then reached the edge server's three nodes, as refusals in their
logs, 24 ms after the command was started (one run, on a loaded machine).
