# A repeated command adds, and a version is never used twice

Two of the operator's commands undid work that they were not asked to touch: [V501](bugs/V501-invitation-replaces-a-servers-nodes.md) and [V502](bugs/V502-version-used-twice.md).
None of the choices is about speed. The options that lost were reasoned, and not built.

## Versions

| Option | Why not, or why |
|---|---|
| The new chain goes on from the last number of its name | Our first choice, since `full_version` would keep its form. But version 1 has a meaning in three places: a tap takes any later version for one that has had a log (`had_a_log`), and the ledger and the gateway take it for a chain's first rules. A chain that went live would have begun with a false `tagger_restarted`. |
| Begin `instances_version` at the chain's id | Chain 17 after one change of instances and chain 18 are both `1.18`. |
| Always add the id | The simplest. But it changes every version that operators see and type, to mend a case that most chains never meet. |
| **Add the id if the name may have been used** | The first chain of a name is as before. It takes an index of names, and a flag in the record. |

The flag is stored, and not worked out at each read: the earlier chain's record is freed one day, and `1@17` would then turn back into `1`.

## Invitations

| Option | Why not, or why |
|---|---|
| Refuse an invitation that leaves a node out | Safe, but the manual's own advice, "invite it again", would fail for any server with names of its own. |
| Merge in group 0's state machine | It has no race. But the defaults and the checks of ports are the settings file's, which group 0 does not know, and replicas of 0.7.0 would apply it otherwise. |
| Add to the last invitation | A mistyped one that was never used would stay for good. |
| **The gateway asks what the server has, and adds to that** | A server has what has registered, and what it has joined for. A leader of 0.7.0 answers with all nodes, which serves too. |

A wrong guess was that the cluster always knows. After a restore from before a join it does not, and the taps still forward. Only the machine's own caches show that, so `join` has the last word.
It refuses after the token is spent, which costs one more invitation. To refuse sooner, the token would have to list names and addresses.
