# The outside check of the promises, at 2904ccd1

A model that wrote none of the product listed the promises from the taps to the saved verdicts, and recorded what clients sent and read while nodes failed under load.
All runs are of 2904ccd1, on four cores that compilers shared. **That commit has no fix for the finds of 27175e74, so this check must be made again after them.**

It found eight bugs, N2000 to N2007. Seven came from reading the code and aiming a run at it. The random runs gave the lead for N2002, and met many known bugs again.

## The promises, and what the records show

| Promise | Result |
|---|---|
| Packets leave the tagger unchanged, in order, with none added | Held |
| Traffic flows while any node but an inline tap is down | Held |
| Every packet is in one block, or under a record. Flows skip and repeat no block, also across moves. | Held, but for H307's record |
| No dropped, altered, held or rerouted packet's block is clean or intact | Held |
| With the timing wiped out, nothing is clean | Held, on one chain that has no neighbour |
| Each deed gets a finding, unless a tap's own trouble explains it. What is excused gets a doubt. | **Broke:** [N2000](bugs/N2000-link-replays-after-restart-read-clean.md), [N2003](bugs/N2003-idle-time-lengthens-later-excuses.md). Also at the firewall, as in F58, H102, H109 and H111. |
| A reload, a new key and a change of tuning cost no gap | **Broke:** [N2004](bugs/N2004-reload-after-change-loses-log.md), [N2007](bugs/N2007-two-changes-in-a-stall-open-a-gap.md). Also as in H101 and H1115. |
| Honest traffic, and ChainWitness's own losses, get no finding | Held under faults. **Broke** at a removal: [N2001](bugs/N2001-removed-chain-still-accused.md), [N2005](bugs/N2005-removal-beside-paused-witness-accuses-link.md). |
| A finding has the true kind and hop, and is counted once | Kinds and hops held. Counts **broke**, as in H105 and U16. |
| A finding names its connection, and an injection goes to its open block | **Broke:** [N2006](bugs/N2006-injection-after-restart-leaves-flow-clean.md). Also as in H107, H108 and H306. |
| What was shown is never lost or changed, and nothing is shown unsaved | Held, in about 900,000 readings |
| Streams and cursors skip and repeat nothing. Filters, periods, totals, incidents and pushes agree with the list. | Held |
| No verdict comes for a time that was called complete, and a whole export is whole | **Broke:** [N2002](bugs/N2002-paused-tagger-leaves-export-short.md). Also as in H309. |
| Verdicts come within 2 s in steady state, and an idle chain is not behind | Held, but in two starved runs |
| A tenant reads only its own chains | Held, in about 16,000 forbidden reads |

"As in" means that the record fits that bug. Those cases were not each traced.

**Not checked:** `max_delay`, floods, full rings, unsynced writes, a stolen server, restores, retention, steps of a wall clock, and deeds on identical copies.
Nor was a slow network between the nodes, since this kernel has no `netem`.

## Method

The cluster of `tests/finds/history` runs 18 nodes as separate processes: five ledger nodes with two groups, three verifiers, eight taps and two gateways. A script plays every link and function, and notes each packet, deed and fault with its time.
Another process follows each chain on both gateways, reads pages, periods, exports and incidents, takes the webhooks, and notes every answer. The checker then holds both records against the final lists.
An untold deed is excused only if a tap beside its hop died then, or lost a log that the chain was behind on.

The **wide** load, and its checks of packets and findings, are new. It has 12 chains, three of them inline, from idle to 400 packets/s. Some pause for up to 17 s, one has links of 0.3 to 1.1 s, and one gets only forged packets.
The deeds are drops, blackouts, alterations, changes of DSCP, injections, replays, holds and reroutes. The readers and their checks are an earlier tester's, as are the loads that are called *history*, *tamper* and *honest* below.
The wide checker caught 19 of 19 planted errors. These scripts are not kept in the project.

## Every recorded run

In nearly all, the busy chain's firewall had its first 33 s excused, and blackouts of over 256 connections a block left findings unnamed, as the manual allows. Neither is repeated below.

| Seed | Faults | Packets, deeds | What the checker reported |
|---|---|---|---|
| 0 | None | 39,178; 791 | In the first 33 s, a packet that the firewall altered read `tap_blind` at a witness that had no trouble. So it did in later runs. |
| 1 | Verifiers and ledger nodes killed, paused, cut off, with old and empty disks; taps stalled; drains | 104,086; 7,692 | 14 of the firewall's deeds untold after moves (H111); 19 deeds only as sequels (U16) |
| 2 | Stalls of 11 to 33 s; verifiers cut off from some nodes | 104,742; 7,130 | Likewise 5 and 25; 3 findings unnamed (H107) |
| 3 | Reloads; whole servers stalled; verifiers | 106,125; 3,040 | Likewise 8 and 40; one stale claim (N2002). Inline chains lost packets and findings at reloads, which the manual states and the checker then learnt. |
| 4 to 7 | Taps killed, with verifiers, drains, stalls or changes | About 103,000 each | **Spoilt.** Six clusters ran at once, and the script's first link fell behind. Each of the 8,365 accused one-packet connections had waited over 3 s for it. Seed 6 had 27 stale claims (N2002). Seed 7 had `function_silent` beside a paused inline witness, which is not traced. |
| 8, history | All, with changes of settings and instances; beside those four | 216,912; 845 | 2 untold and 16 doubted at changes; 5 unnamed; H307 |
| 9 | Whole servers stalled; taps killed | 86,562; 5,078 | 10 of the firewall's untold; 11 sequels; 179 unnamed on quieter chains (H107) |
| 10 | Taps, verifiers and gateways | 86,987; 5,740 | 78 unnamed beside a dead witness; 2 `no_evidence` blocks at a firewall, not traced |
| 11 | Keys, tuning and reloads | 104,097; 5,166 | 45 untold, near second keys and reloads after a key; 3 held packets counted twice (H105). Three packets seemed to be in no block, but an inline tagger had dated them under 3 ms late. |
| 12 | Taps dead for 11 to 25 s; drains | 104,497; 5,885 | 94 drops untold from up to 3.3 s before the exit died, when they were not yet due; 12 unnamed |
| 13 | All ledger nodes dead for 130 s | 130,446; 5,343 | Every deed told; 64 unnamed |
| 14 | A witness cut off for 130 s | 131,634; 7,398 | Every deed told; 45 unnamed |
| 15 | All verifiers dead for 130 s | 132,011; 7,058 | Every deed told; 55 unnamed |
| 16 | Servers crashed; taps, verifiers and ledger nodes; each start on a new boot clock | 104,005; 4,601 | 11 of the firewall's untold; 40 sequels; 7 unnamed |
| 17 | Servers crashed | 105,370; 6,665 | 11 of the firewall's untold; 26 sequels; one alteration untold 2.3 s before a crash |
| 18, history | All | 218,107; 844 | 5 unnamed and 3 stale claims, all on the chain with two taggers (H309) |
| 19, tamper | Verifiers; taps paused. Twelve kinds of function. | 517 deeds | 8 reports. The four that were shown were a NAT's forgeries. Three or more were told as a `modify` of a blocked connection, as in H108. |
| 20, honest | Verifiers, keys, taps killed and paused | 21,253; none | Nothing. Its first start lacked an argument. |

Seeds 13 to 15 show that H107 needs no dead tap. Any backlog of over 10 s leaves many of a quiet chain's findings without their connection.

## Aimed runs

The eight entries give their own runs. These, one run each, gave no new entry.

| Case | Result |
|---|---|
| A kernel chain is removed while a witness is cut off, the tagger is cut off, the tagger is paused, or all verifiers are dead | Every deed before it is told. The `tap_blind` strays led to N2001. |
| A new key while a witness is cut off, and then the verifier dies | All 168 deeds are told, two unnamed. |
| Two new keys while a witness is cut off | 59 of 188 deeds are untold, over 8 s and on every hop. It is taken for H1115, and makes a harder test of that fix. |
| Injections just after a loss on their link (and a control) | They go to their blocks. |
| Floods of injections, and of reroutes, on eight functions with long names | No batch was refused. Verdicts reached 0.7 MB. One of 1.4 MB could take a batch past the ledger's 4 MiB, and the chain would then retry for ever. |

## Again, with settings as a history

Another model repeated the check with the same loads and checkers, on a build with 0a58fc14's change just before its last rebase. Each run took 80 s, on four overloaded cores.
**No run was free of reports,** and none of these was traced to its cause.

| Seed | Faults | Packets, deeds | What the checker reported |
|---|---|---|---|
| 2401 | Keys, tuning, reloads, verifiers, stalls | 70,137; 3,364 | 20 untold and 100 blocks unknown with no fault. Most of those shown lie at a reload soon after a key. 11 sequels. |
| 2402, history | Keys, tuning, permissions, instances, verifiers, drains, stalls | 144,822; 602 | No unexplained excuse. 14 stale claims on the chain with two taggers; those shown are beside a cut of one. |
| 2403 | Verifiers, ledger, gateways, drains, taps stalled and killed | 71,045; 2,406 | **The busy chain is spoilt:** its 876 accused one-packet connections had each waited over 3 s for the script's first link. On another, 2 `no_evidence`, and one export lacked a block beside a paused inline tagger, as in N2002. |
| 2404, history | All | 144,782; 518 | No unexplained excuse. 2 unnamed. 27 stale claims, one by 7 s, and a short period, where a permission changed while one of two taggers was cut off. One record had flow 0 and block 81, where a tagger joined at the front of an idle chain's list. |

Aimed runs gave [N2400](bugs/N2400-may-drop-pardons-earlier-drops.md) and [N2402](bugs/N2402-permission-blinds-cut-off-witness.md). These gave no entry:

| Case | Result |
|---|---|
| 16 chains, with 15 different sequences of changes. One run each with no fault, all verifiers dead for 9 s, and a witness cut off for 6 s. | No honest connection was accused, and no chain stalled. Seven keys in 18 s, and instances that left and joined again, lost nothing. An idle exit that joined hid one drop. Beside a new path, some alterations read as drops. |
| The first of two taggers, which is idle, leaves (and a control) | 0 of 40 drops of the last 2 s are told. networks.md allows it, but the table of changes said "No gap". It now gives this exception. |
| A witness is reloaded 7 s after a new key (and a control) | 0 of 40 drops of the last 2 s are told. This is the exception that N2004 quotes. |
| One of two witnesses stalls for 4 or 6 s, and leaves or stays | All alterations are told (6 runs). No drop is, with or without the change (4 runs). So it was before the fixes (1 run each). |
| A new path, or instances that leave and join, while all verifiers are dead (and controls) | Every deed that the manual promises is told. |
