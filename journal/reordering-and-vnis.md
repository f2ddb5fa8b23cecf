# Changes that a stale tap could turn against packets

An inline tap forwards by its cached settings for as long as it is cut off. Testers (models) used that twice: to give one tenant's packets to
another ([N80](bugs/N80-removed-chains-vni.md), [N81](bugs/N81-changed-vni.md)), and to loop them ([N83](bugs/N83-reorder-loops.md)).

## A VNI that is given up

| Option | Why not, or why |
|---|---|
| A new chain's tagger waits until its receivers have confirmed | A stale tagger still sends the new tenant's packets down the old path. |
| Refuse only if the new chain shares a stale tap | A stale tagger can also send the old tenant's packets to a tap that is up to date, and so to the new tenant. |
| Let a cache expire | Breaks promise 8. |
| **Hold the VNI until each of its taps has confirmed, or has been removed** | Chosen. It costs only the reuse of one number among 16 million. |

What is left: a tap that confirms, and then returns with an older disk while it is cut off, forwards by the old chain until it next syncs.

## Plain points

A plain point ignores the VNI, so it needs the same tenure ([N291](bugs/N291-points-given-away-early.md), [N292](bugs/N292-restore-gives-points-back.md)). The
hard part is to name it. An interface belongs to a network namespace, of which the cluster knows nothing.

| An interface is named by | Why not, or why |
|---|---|
| Its tap | The next tenant may use another tap of that server. |
| Its server | Taps in containers may each have their own `eth0`. They would be refused, or removed by a restore. |
| **Its server, except while two tenants' live chains share the name on different taps** | Chosen. That sharing is allowed, and nobody remembers it as a change of hands. |

What is left: if the next tenant's chain is added on another tap before the first is removed, it looks like such sharing.

## A new order

| Option | Why not, or why |
|---|---|
| Count hops | A tap may change no byte. |
| Wait until every tap is in touch, and then switch all at once | A cut between the two still loops for good. |
| Switch the taps one by one, from the exit back | The known way, and it skips a function for less time. But it needs a stage for each tap, and a safe way to withdraw or replace a change at every stage. |
| **Leave, and then join** | Chosen. Both steps existed and were tested. The one new rule is that a witness joins only once no hop sends to it, which also covers a removal and an insertion by two commands. Waiting for every tap first keeps a function from being left out for the length of a cut that has already begun. |

Stored commands are applied again after an upgrade, so all this holds only for commands of edition 1.
