# A restore founds a new incarnation

[docs/reference/backup.md](../docs/reference/backup.md) says how it is used. This replaces [restoring-by-election.md](restoring-by-election.md), and most of [recovery.md](recovery.md).
Only the chosen designs were built. The others were weighed on paper.

## The problem

A restored cluster posed as the old one: the same authority, addresses and Raft groups. So it had to win elections against its own past, and to win back from
its nodes' memories every power that had been withdrawn since the backup. Forty bugs have a restore in their title, and several were made by earlier mends. Three had
proofs that no mend could exist:

| Bug | Two histories that looked alike |
|---|---|
| [N785](bugs/N785-whole-old-list-beats-running-majority.md) | The cluster is lost, or lives on with other members. |
| [N784](bugs/N784-left-replica-blocks-a-restore.md) | The same, as a drained machine sees it. |
| [N600](bugs/N600-expired-server-in-until-a-gateway-speaks.md) | A certificate expired in the lost time, or did not. |

All three proofs assume that the restored cluster must be the old one. It need not.

## The rule

`restore` runs once, where `init` ran. It makes a new authority, tokens and chain keys, rewrites group 0's rows offline, and gives the founders of new groups the
backup's rows as their seed. Old and new cannot finish a TLS handshake, so there is nothing to arbitrate. A node changes over when it starts with a certificate that names
another incarnation than its cache or store does.

| Where the import happens | Verdict |
|---|---|
| Each ledger machine runs `restore` on the whole backup, as before | They would have to agree on the new keys and tokens, and every machine reads every group. |
| The new cluster starts empty, and the command streams rows through its log | It must refuse readers and verifiers until the end, and resume after a failure. A second protocol. |
| **In the seeds** | Founding already copes with any order of starts, lost disks and repeated copies. A bundle holds only its own groups, as hard links, so the set-up machine needs room for one copy. |

Stores serve as sources too. The newest log of each group is taken whole, with its unapplied tail as the new group's first commands, which is what an election would have
kept. Applying the tail in the source store was simpler, but would spoil it for an operator who changes their mind.

## What taps keep

The first plan had a tap simply take the backup's chains. That stops every chain that was added since, and lets a chain that was removed since watch an interface that is
now another tenant's ([N292](bugs/N292-restore-gives-points-back.md)). The old design had taps tell the cluster sealed histories, from which it evicted chains and rolled paths back.

Now the tap decides, by one rule: **a restore by itself changes nothing that a tap does.** It takes a chain from the backup only if it was running just that, keeps the rest, and
waits for the operator to apply or remove each. So safety needs no cluster state, no seal, and no order among the taps' returns. A tap that lies harms only its own chains.

Taps still report what they kept, for two reasons. `status` can then name the chains to add again. And `chain add` can refuse a VNI that went to another tenant after the backup, even on other taps.
That report is believed unsealed. A stolen server can so block unused VNIs, but the refusal names it, and removing the node ends that. Keeping it only in the leader's memory was weighed:
an election or a silent tap would lose it, which were [N505](bugs/N505-drain-trusts-unheard-tap.md) and [N509](bugs/N509-drain-calls-silent-tap-safe.md).

What nobody can know is a VNI whose taps have not changed over, or have lost their disks. In the first case the tap refuses the other tenant's chain when it comes.

We missed at first that a lost chain may be added again on *other* taps, and would then have run for ever on the old ones. The cluster now tells a tap which of its leftovers the operator has dealt with.

## Chain ids

Other numbers leap to the time in microseconds. An id has 32 bits, and indexed an array.

| Option | Verdict |
|---|---|
| Skip 1,000, and ask the survivors | What there was. It failed in [N1034](bugs/N1034-restore-reuses-id-before-tap-is-heard.md) and [N1124](bugs/N1124-restore-reuses-id-of-later-servers-chain.md). |
| The time in seconds | 160,000 chains added at once use up two days. |
| A 64-bit id, or the incarnation in each cursor | Every ledger key and reader changes. Too much for this. |
| **Past all that the old incarnation could have given (4 million), plus a random number under 2^23** | Certain against the backup's own incarnation, and against the last restore from this folder. |

The random part covers one case: an earlier restore that neither the backup nor the set-up folder knows. If each gave out n ids, they meet with odds of about n in 4 million. There is room for
about 500 restores in one line of descent. Group 0's array became runs of consecutive ids, with one run for each incarnation.

## Telling readers

The backup's live chains get a `verdicts_lost` record, as before. Chains that were lost whole used to be known from memories, and each gap in those hid a loss
([N1123](bugs/N1123-page-hides-loss-behind-old-name.md) was the last). Now nothing tries to know. The lost time has a place in every other list: before the start of one that was begun after the restore, and after the end of
one that was retired before it. A read that reaches that place, with a period that begins before the restore, says `lost`.

The price is a `lost` that was not needed, for a chain or tenant that is truly new, on reads with no `since`. The evidence cannot tell such a chain from one that was added, tampered with and removed in the lost time.
Giving each new chain a record was refused, since that raises an incident on each for ever.

The end of the lost time is the later of two clocks: the restoring machine's, and the first gateway's to speak. [N1120](bugs/N1120-slow-ledgers-shrink-heirs-loss.md)'s script, with the first an hour slow, shows why one is not enough.

## Copies that are put back with no restore

A gateway that saw this used to restore the cluster by itself, and mend its tokens from memory. A restore is now the operator's act, so the cluster stops instead: no claims, no news for taps, and no answers for tenants.
For the same reason a group in which most founders were seeded again waits, where it used to declare a restore. Both cost availability, and only outside the promise on a minority of disks.

## Figures

On a loaded machine, one run each, with all nodes as processes.

| What | Figure |
|---|---|
| `restore --bundles` for 6,000 servers, 24,006 nodes and 40,000 chains, with no verdicts | 11.7 s; `init` takes 13.8 s. The new ledgers served 4.0 s after their start. |
| An edge server's bundle, as one tar file | 20 KiB |
| A backup of release 0.4.0, restored under 400 packets/s | No packet was lost until the inline taps' restart, and 172 in it. The first new verdict came 0.9 s after that began. |
| `restore` killed at each of its last 49 renames, and then either run again or followed by `up` | Healthy every time |

Not measured: a backup of many gigabytes, which is read three times, and 6,000 real servers changing over.

The code did not shrink as much as we guessed. About 2,370 lines went from `src` and `proto`, and 2,050 came: the command took over from Raft and group 0 what they did, and taps gained their rule. What shrank is what runs in a live cluster.

## What guards the old promises

| Promise | Bugs | Test now |
|---|---|---|
| No withdrawn token, key or certificate comes back | N506, N511, N600, N601, N611, N153 | `Incarnations.ShareNoTokenOrKey…`, `expired_server_returns_before_gateway.py`, `recovery_check.py` |
| A good server is not shut out, however old the backup | N359, N832, N922 | The same script's last step; `Incarnations.SendPacketsToWhereTheSettingsHaveATap` |
| An expelled server stays out, and no group waits for it | N180, N502 | That script with `--expelled`; `RestoreTest.GivesNoCertificate…`, `Incarnations.KeepOutWhoever…` |
| Any change of ledger nodes since the backup is harmless | N188, N507, N510, N623, N784, N830, N833 | `restore_with_newer_member.py`, `Incarnations.HaveTheNodesOfTheSettings…`, `BackupsInTurmoil` |
| A running cluster is not overruled | N785, N831 | `restore_overrules_running_members.py` |
| A restore loses, diverts and accuses no packet | N294, N341, N343, N355, N356, N358, N410, N413 | `Changeovers.*`, `restore_stops_later_chain.py`, `restore_of_readded_chain_accuses.py` |
| A drain knows of lost chains | N505, N509, N513 | `Changeovers.ATapIsSafeToStopOnlyOnce…` |
| No id or number is given twice | N1034, N1122, N1124 | `Incarnations.GiveNoIdOrVersionTwice…`, `restore_reuses_id_*.py`, `BackupsInTurmoil` |
