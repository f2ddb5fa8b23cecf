# Reads outlive group 0

**The problem.** A gateway that had not heard group 0 for 30 s refused every token, since one might have been withdrawn. So one group's outage cut off all tenants, though their verdicts were still being saved.

| Option, weighed by a developer (a model) | |
|---|---|
| Each read carries the token's hash, and the leader looks it up in its own directory | A ledger node that restarts has no directory until group 0 is back. A new token fails at a group that has not heard of it. |
| Replicate all hashes in each group | The second fault stays, and one poll serves the streams of all tenants. |
| One revision for the last withdrawal of any token | One tenant's rotation stops all others on a cut-off gateway. |
| **Each group logs, for each tenant, the revision that withdrew its last token** | Chosen. A read gives its gateway's revision, and the answer lists what was withdrawn since. That is nearly always nothing. |

The gateway acts on that list before it uses the answer, so no verdict goes to a withdrawn token once its group has heard. That took up to 31 s on a cut-off gateway, and now takes one tick.
Gateways are trusted, so it makes no difference that the gateway, and not the leader, drops the answer.

**The bound.** At first an answer from any one group renewed a gateway's 30 s. So a gateway that was cut off together with one verdict group served a withdrawn token without end.
Now it needs answers from half of the verdict groups. Any half shares a group with any majority, so a withdrawal that most groups have logged holds on every gateway within 31 s, however the network is cut.
The price: when group 0 and most verdict groups are down together, the rest cannot be read after 30 s.

**What cannot be had.** Take two histories. In the first, group 0's machines lose power. In the second they are cut off, with the operator and fewer than half of the verdict groups, and a token is withdrawn there.
If those few groups are down in the first too, the other side receives the same messages in both. Reads that outlive group 0 and a few verdict groups must serve the token in the first, so they serve it in the second.
Group 0 could refuse the withdrawal, but then its own side would serve the token too. So it takes it, and the command names the groups that have not heard, and exits 1.
Pushes keep the 30 s, since only group 0 knows of destinations. A gateway that restarts has no tokens until group 0 is back.

The API's `/healthz` had to change too. It failed without group 0, so a balancer would have taken every gateway away.

**Since reversed in part.** A token that can work without end is worse than reads that stop, so [only group 0 now renews the 30 s](bugs/N1460-reads-end-with-group-0.md). The groups' lists of withdrawals stay.
