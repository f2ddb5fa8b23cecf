# Joining with a token

## The problem

To add a server, the operator edited the one settings file and ran `init` beside the authority's key. That wrote a bundle for every machine, with every
machine's private key, and the new one had to be carried over a secure channel. A cloud that adds servers daily would keep its most dangerous folder on line.

All options but the chosen ones were weighed on paper only. Nothing here is on the packets' path, so nothing was timed.

## What proves what

| Option | |
|---|---|
| A bearer token over TLS. The server first fetches the authority's certificate, and checks its hash. | The first plan. But an expelled gateway keeps a certificate from that authority, and would be sent the token, so the join would need the [standing](taking-trust-away.md#the-expelled-gateway) too. A balancer has no standing, and a gateway with its own certificate needs a second authority. Three requests, and two cases with no check. |
| A token that the authority signs, with no row in group 0 | One use needs a row anyway. It could not be replaced. |
| **The token is the seed of a signing key** | Chosen. The server signs its own public key, and the authority signs the answer. One request, over any transport. Whoever overhears it can only repeat it, for a certificate whose key they lack. Group 0 and its backups hold no secret. |

The seed is the hash of the token's whole text. So the roles and the authority's hash in it need no check of their own: an edited token is another key, which nobody knows.

## One use

The first use goes through the log, and stores the hash of the server's key. `join` saves that key before it asks. The leader signs only what a linearizable
read shows as bound, so a change of leader cannot sign twice, and a deposed one signs for no expelled server. A request without the token ends at that read, and never reaches the log.
A gateway has 16 joins out at most, since anyone may send one.

A repeat must outlast the token, or an answer lost in its last second strands the server. But a repeat that gave a fresh certificate would make the first key good for ever,
though renewals replace it daily. So the row keeps the first certificate's date, and a repeat gives the same identity until that expires.

**A restore forgets uses.** The first idea was to erase invitations in a restore. That misses `init --new-authority`, which changes no state: a stolen server could repeat its join, and get a certificate from the
authority that was made to shut it out. So an invitation holds the hash of the authority that it was made under, and the ledger node that is about to sign compares its own. One rule covers both.

An unused invitation also holds the credential that made it, and ends with that. Otherwise a thief of the operator's token could lay in a day's worth before it was rotated.

## What a token cannot name

Promise 10 could be broken by a careless invitation in four ways. Each is refused when the token is made, and the last three again when it is used.

| It names | It would get |
|---|---|
| A ledger node or a gateway | Every key, or every verdict |
| A verifier on a ledger node's server | A spare's right to any chain |
| A gateway's host | A certificate that clients take for the gateway's |
| Another server's node | That node's chains, since the later enrolment wins |

A server with only a verifier is a spare, as it is with a bundle. That is allowed, and the manual says so.

## Which clock

The [certificate clock](certificates.md#expiry-without-trusting-a-clock) moves in steps of three hours, too coarse for 15 minutes. So expiry goes by the wall clocks of the gateway and the leader, as a key's does.
A gateway that is a year fast would make a token for a year, so one that is over 15 minutes from the future is refused.

## Not built: coming back by token

`invite --admit` looked easy. But an admission must name an enrolment above every one that the thief holds, and group 0 does not know a bundle's: that came from the clock of the set-up machine.
So an expelled server stays refused, and its rebuilt machine takes a new name, or `server admit`. The reverse hazard is new, and closed: `server admit` on a slow clock would have let a joined certificate
back, so an admission must pass the invitation's enrolment.

A joined server is in no settings file, so after a restore or a new authority each needs a new token. Carrying them over would bring back any that was expelled after the backup.

## Tests

`tests/control/joining_test.cc` has the rules. `tests/setup/join_check.py` runs real processes with `ca.key` moved away: a proxy loses the answer, group 0's leader is killed, a second key is refused,
a spoilt answer is refused, and the first key gets in. The server then watches a chain in the kernel and tells five drops, and does so again after each of two restores.
It passed 20 runs of 20 on a loaded machine. With the rules' checks taken out, it and all 14 unit tests fail.

Two trials were run once, and are not in the suite. Four keys raced for each of ten tokens while group 0's leader was killed: each token served exactly one.
And `join` was killed at its first rename, then at its second, and so on, eight times: the ninth run completed the folder, and its nodes came up.
