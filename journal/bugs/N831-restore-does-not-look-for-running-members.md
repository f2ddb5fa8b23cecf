# N831: `restore` went ahead while later members ran, though it could have known

Status: fixed

**Found by.** A developer (a model). It is the part of [N785](N785-whole-old-list-beats-running-majority.md) that can be mended.

**How it showed.** All of a group's members were replaced after a backup. `restore` worked on the old machines while the new ones ran, and the backup could then win.

**Cause.** The command looked only at its own machine's locks.

**Fix.** It asks every ledger node that the copies, the settings or the cache list, and all whom those name, and refuses in four cases. No voting rule changed.

A group can commit without any of the backup's members only if half or more of its voters are later ones. Otherwise each of its quorums has a member that refuses the backup's log.
So that count is the rule, whether or not the group has a leader just then. A leader is reason enough too, unless its term shows a restore since the copy.

| Tried or weighed | Why not |
|---|---|
| Refuse whenever any group has a leader | The way out of [N784](N784-left-replica-blocks-a-restore.md) restores one machine while other groups have leaders. |
| Ask only those whom the cache and Raft's hints name | A cache lists only group 0, and a node says nothing of a group that it has left. A verdict group that moved whole was missed. Ledger nodes now list their groups for each other. |
| Read the old store's lists | A drained node has erased them, and to open a damaged store moves it. |
| Count a silent node as stopped | Built first. With the later members paused, the tenant was lost. Now only a closed port, an expulsion or a write-off counts. |
| Count a node that refuses the asker as unknown | Drained machines are usually removed too, and the later members then refuse them. |

**Test.** `tests/bugs/operator/restore_overrules_running_members.py` in five forms, and `restore_beside_running_group.py` in three. Each fails on the earlier program, since its `restore` goes ahead.
There the restored cluster then stuck ([N833](N833-restore-sticks-after-all-were-replaced.md)). With that mended and no refusal, the tenant was lost.

**Cost.** One new call between ledger nodes. `restore` needs the machine's certificate, and takes 2 to 3 s longer if a known address gives no answer. It no longer runs on one machine of a working cluster,
where it had no effect. If half or more of a group joined after the backup and their machines are off or gone, a machine that remembers them needs `write-off` first.

**Since then.** The design that this mended is gone, with its script. [incarnations.md](../incarnations.md#what-guards-the-old-promises) names the test that guards the promise now.
