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

**What cannot be had.** A gateway and a verdict group that are both cut off from group 0 hear just what they would if it were down. They go on serving an old token until either hears, or any other
group that the gateway reaches does. The command names both, and exits 1. Pushes keep the 30 s, since only group 0 knows of destinations. A gateway that restarts has no tokens until group 0 is back.

The API's `/healthz` had to change too. It failed without group 0, so a balancer would have taken every gateway away.
