# Saved state says whose it is

**Problem.** Testers (models) found thirteen bugs with one cause. Stores, caches, pulses and seeds were compared by bare numbers: terms, indexes, revisions.
Those order things only within one history. A snapshot that was started once, another cluster and an earlier restore each have a history of their own.
Besides, `restore` opened its sources with a node's code, which repairs by discarding.

**Rule.** State is used only by the cluster and incarnation that it names. Another's is renamed, and never deleted. Only a running replica may discard its own.
Copies are compared by what they hold.

## Naming the cluster

A cluster already had a name, a hash of its export key, which only the set-up folder knew.

| Option | Outcome |
|---|---|
| Note the authority alone | A restore and `--new-authority` change it, and taps must keep their chains through both. |
| Put the name in certificates | Renewals copy the old identity, so a running cluster would never get it. |
| Put it in `ca.crt` | It could not be copied in part. But existing clusters keep their authorities for 20 years. |
| Have group 0 check a cache's sealed mark | A tap would run the other cluster's chains until it was heard, and a store has no mark. |
| Copy the `cluster` file into bundles | A copy that is cut short leaves the former cluster's name beside the new authority. |
| **An `owner` file with both** | Chosen. The name counts only beside the authority that it was written for. |

A node that finds another cluster's state renames it and starts. Refusing would be safer against a bundle that went to the wrong machine, but the manual has every reader try the default
cluster first, and a tap that refuses drops packets. State that no program of this release has opened has no note, and is adopted once. So a machine whose trial ran only on 27175e74 must still be emptied by hand.

A store is checked and labelled in a hook that runs at each opening. That replaced the draft store, and covers the two paths that had gone round the check: a refill, and a full disk.

## State that names no cluster

Adopting all such state was wrong twice over (N2360). An upgrade brings no bundle, so an upgraded node's note named no cluster either. And a trial on 27175e74 left state that any cluster took for its own.

| Option | Outcome |
|---|---|
| List a cluster's former authorities in `owner` | A restore into a new folder does not know them, and taps would drop their chains. |
| **The cluster tells each node its name, and the cache keeps it** | Chosen for nodes that have run this release. |
| Adopt only if an earlier release founded the cluster | Such a cluster could still be stopped by a gateway that is added on a used machine. |
| **Adopt only on the nodes that had certificates before this release's first `init`** | Chosen for the rest. `owner` lists them. |

What is left is one of those nodes being moved to a machine where an earlier release ran another cluster's node of the same name. Its files then say nothing of either cluster.

## Choosing among copies

| Option | Outcome |
|---|---|
| The greatest (incarnation, term, index), as before | One election on an old snapshot beats any backup. |
| The greatest index, or count of commands | Ticks raise both on an idle snapshot. |
| The most verdicts | Our first plan. A deposed leader's log may hold more than was ever confirmed, and two histories that have parted would pass unnoticed. |
| A running hash of the log | Exact, but stored copies have none, and logs are trimmed. |
| **The latest in Raft's order of those that hold every list end which any copy has applied** | Chosen. Within one history it picks what it always did. |

The lists are each chain's verdicts, and in group 0 the audit trails. An item is compared by its contents, so parted histories conflict. Acknowledgements were at first in no list (N2363). Those of 27175e74 still are not, and a group 0 from before
27175e74 has no trail, so copies that differ only in those still go by Raft's order. Where a group has several copies, each backup that is no other's base is read up to twice more.

## Damage

We first meant to open sources with RocksDB's `kTolerateCorruptedTailRecords`. Its log reader takes a wrong length in the last block for a torn end, and passes over zeros, so up to 32 KiB would go unsaid.
`find_log_damage` walks the records itself. A log that has only lost its end cannot be told from what a crash leaves.

## Telling that the cluster is down

A gateway's error proves nothing, so `restore` then tries the ledger nodes' ports. A dead machine and a firewall are both silent, so silence is a doubt, and the usual disaster now needs `--force`.
To keep that from hiding anything, a refusal lists all the doubts, a forced run prints them, and a store with a damaged table is refused even then.

## Retention after a restore

Resetting every time to `forever` would need no new field, but would forget thousands of tenants' own. One flag for the cluster would let the first `retention` erase by every tenant's old time.
So each time is held by itself. The cost is one command for each, and a `degraded` status until then.
