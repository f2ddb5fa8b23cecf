# Restoring by election

[incarnations.md](incarnations.md) has replaced all of this.

This replaces the part of [recovery.md](recovery.md) in which "the latest stamp wins". Only the chosen designs were built. The others
were weighed on paper.

## What was wrong

`restore` began a new history on each machine, from that machine's applied state and clock. That made one machine's command a decision for
the whole group. Five bugs followed from it: [F3](bugs/F3-cut-off-copy.md), [F4](bugs/F4-in-place-drops-shown.md),
[F5](bugs/F5-restore-on-one-machine.md), [F6](bugs/F6-id-given-again.md) and [F108](bugs/F108-oldest-copy-wins.md).

## Who decides

| Option | Verdict |
|---|---|
| Keep the stamp, and apply the whole log first | The log's end may be uncommitted, and the last machine still wins. |
| `restore` asks the other machines | They are stopped, or cut off. |
| One command on one machine, which sends its copy to the rest | The operator must know which copy is best, for each group. |
| **`restore` only marks the disk, and the election decides** | The restart rule already elects the best log among old disks, and lets a healthy majority refill one. |

So a restore is now two steps. The command puts an old disk in place. Later, a leader that needed such a disk's vote declares the restore as its
first entry, and the counters leap by an ordinary command.

The clock still raises the term. Without that, a member that missed the restore could return with a later term from the lost history, and win. A term has
no say in whose log is best, so a wrong clock costs nothing there.

The old design also made the index leap, and we missed at first what that was for. A follower takes all up to its own commit index as agreed. One that
missed the restore has committed entries which the group has now replaced, and would have acknowledged them. It now compares terms there too, and
begins again blank when a leader contradicts it.

Any marked voter is enough to declare a restore, if no healthy majority voted. Asking for a majority of marks would spare a needless
`verdicts_lost` record after one stray `restore` and a power cut. But it would miss the operator who put back five disks and ran the command on two.

## Replicas that have left

A replica that has left a group refuses every log that is older than the furthest it had, whether or not it has erased its copy, and whether or not the candidate
was restored. We made an exception for restored candidates in [N188](bugs/N188-restore-with-a-newer-member.md) and
[N623](bugs/N623-leaving-replica-blocks-a-restore.md). It lost data twice, in [N650](bugs/N650-left-replicas-elect-one-restored-disk.md) and
[N780](bugs/N780-restored-old-members-beat-running-majority.md), and is gone.

Why the rule is safe. The mark now has no part in who votes or in what counts, so a restored disk is just a damaged one of [consensus.md](consensus.md#why-the-rule-is-safe).
Say the backup's list is L, and the group has since committed anything, such as a change of members. The first such entry was on a majority of L, each of which refuses the backup's log for as long as it keeps
its disk. A candidate with that log needs one of two quorums of L:

- A majority that is not recovering. It shares a replica with that first majority. That replica has kept its disk, or a leader has refilled it since, so it refuses.
- All of L. Then one replica that got past the backup and kept its disk is enough to refuse.

So the backup wins only if every member of L that got past it has been restored, emptied or written off. No count of restored disks, no timeout and no link comes into it.

That leaves two open bugs. The group waits when the restore was wanted ([N784](bugs/N784-left-replica-blocks-a-restore.md)). And if all those members are restored while later ones run,
nobody is left to refuse ([N785](bugs/N785-whole-old-list-beats-running-majority.md)). So the command now looks for later members before it changes anything
([N831](bugs/N831-restore-does-not-look-for-running-members.md)).

## Groups of different moments

A backup copies one group after another, and a large cluster's groups are on different machines. So group 0 and a verdict group may disagree on
members, on chain ids, and on whether there was a restore at all. One handshake settles all three. The verdict group records its last restore, and its leader
reports that with its highest id and its voters. It takes no claim until group 0's record says the same.

In the usual case group 0 has been restored too, and has already given each chain a new key and assignment. No claim can have used them yet, so they stand, and a
reader sees one `verdicts_lost` record. If only the verdict group was restored, its chains leap at the handshake.

## Powers

| Option | Verdict |
|---|---|
| Nodes forget what the cluster has forgotten | Simple, and ends the disagreement. It lets the thief back in. |
| Gateways alone remember | They are trusted already, but few, and often share the ledgers' machines. |
| Every node is believed | One stolen server could then expel the rest. |
| **Every node remembers, and group 0 seals what the untrusted ones hold** | The seal's key comes from the export key, which is in every backup. |

A restore gives records new revisions, so that nodes take them. A record therefore keeps the revision at which it was last known to hold, and that decides
between two versions. A gateway that was away for a restore then cannot undo a later rotation.

We first had the replica ask for a node's memory. But a sync that is held while the restore is applied gets its answer without passing that check, and a
gateway would have taken the old tokens for a moment. Now every answer names the last restore, and the node itself refuses news until it has told all.

## Editions

A replica applies its log again after a restart, so also after an upgrade. If a stored command did more under the new release, replicas would differ.
Commands of group 0 now carry an edition, and each new rule holds only from its own.

## What checks it

`BackupsInTurmoil` runs whole clusters in the simulator, with 24 seeds. Each takes two backups among restarts of leaders, drains and new keys. It restores them in either order,
with clocks up to 30 s off and the machines started in any order. All that was saved before a backup must be there, and no number or block may get a second verdict.
Running 400 seeds once found [one more bug](bugs/N10-version-again.md).

To check the tests, we took out the main lines of the fixes, most of them in one build. All but two then failed a test that was meant for them. One had no test, and [now has](bugs/F12-backup-across-a-move.md). One was
[not needed](bugs/N86-backup-across-chain-closing.md). The tests of the election itself and of set-up use new functions, and were not run against the old code. For those, the
testers' scripts failed before and pass now.
