# Releases do not mix

From 0.7.0 on, [they do](rolling-upgrades.md). This is how it was before.

**The problem.** Halfway through an upgrade, a dry run was carried out, a read of the last hour found nothing, and an old tap showed a tenant another's VLAN (H626, H627, H616, and
three more). Only Raft and the taps' protocol refused another release. Everywhere else, protobuf skipped what it did not know. A developer (a model) weighed these.

| Option | |
|---|---|
| An edition in each message | The old release skips that field too. So each sender must first learn its receiver's edition, for each of some thirty calls. |
| New method numbers for what has changed, and a table of the edition that each setting needs | Someone must notice each change of meaning. Nobody noticed H627's. |
| **The edition is the protocol's name in the TLS handshake** | Chosen. The released programs already refuse a name that they do not know, so it holds in both directions. |

A node of the other release now counts as down, which the cluster must survive anyway. **The cost** is availability. A gateway serves only while most ledger nodes are of its release. A chain has
no verdicts until its ledgers, verifier and taps are all upgraded, as was so already. An old node cannot renew its certificate, so the upgrade must end before that expires. Packets flow throughout.

**Logs still cross releases,** since a node that is killed replays some commands after its upgrade. The rules for chains ran only for commands of exactly the present edition, so raising it
would have applied what had been refused. Running today's rules on all would refuse what had been confirmed. So each refusal names the edition that brought it.
