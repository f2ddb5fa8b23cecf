# An expulsion holds after a stated time

**The problem.** A node that was cut off from group 0 served an expelled server for good ([K67](bugs/K67-cut-off-node-trusts-expelled.md)). We had [refused a lease](taking-trust-away.md), since it stops verdicts when group 0 is down.
A second model pointed out that the requirements promise "refused everywhere", and promise only packets in such an outage.

**The rule.** A node that has had no word of expulsions for 2 minutes makes and takes no call that a ledger node could not make, except within its own server.

| Choice | Options | Why |
|---|---|---|
| The time | 31 s as for tokens; **2 minutes**; 10 minutes | A token that lapses costs a read, which can be repeated. This lease costs evidence once a tap's log is full, so it should outlast a reboot of the ledger machines. None of the three was measured. |
| After a restart | A fresh lease; **none until the first sync** | With a fresh one, the bound would be "2 minutes after the last restart of any node". The first sync is answered at once. |
| Where | In a certificate's standing; **by the kind of call** | Standing closes connections, and so would refuse the sync that renews the lease. |
| A ledger node that misses only group 0's leader | Nothing; it hands its groups over; **it asks its peers** | With nothing, one cut link stops a verdict group for good: the test showed that in 3 of 3 seeds. Handing over goes round without end when all are out of touch, and the spreading of leaders would hand the group back. |

A peer's word carries its age, so two nodes that are both cut off cannot keep each other going.

**The cost.** Verdicts pause 2 minutes into an outage of group 0, and at once for a node that restarts in it. Tenants could not read them after 31 s anyway.
