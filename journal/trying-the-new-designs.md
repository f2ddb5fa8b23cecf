# Trying the upgrade, incidents and periods from outside

A tester (a model) who wrote none of them followed the manual on ten nodes on one heavily loaded machine. The programs were a developer's build of about `d4aea722`, which lacks the later rule for blackouts.
One chain was in the kernel, with real TCP, TCP keepalives and identical UDP keepalives. Four were inline: 300 packets/s, one packet in 7 s, bursts, and none. The scripts were not kept, but for the find's.

| Trial | Result |
|---|---|
| Four upgrades from `207f277` under traffic, with 1 to 35 s between nodes, the tagger first or last, two through a Linux NAT that drops and rejects | Every earlier verdict was kept. Nothing honest was accused, and the verdicts' times had no hole. Each of 499 packets that were altered throughout three of them was found, or lay in a record of unknown contents. A follower got every verdict once. In the fourth, periods by dates and by durations, and an old cursor, lacked no verdict or incident. |
| Ten minutes of honest traffic, 351,000 packets | No finding, nothing unknown, nothing above `info` |
| A webhook and rsyslog, while gateways, ledger nodes, verifiers and taps were paused or killed in turn | Every incident arrived, and each new tampering within 4.2 s of the deed. One came twice. |
| Acknowledging | It held through changes of leader, lapsed when the severity rose, and was refused to another tenant. |
| Steps of the tagger's, the ledgers' and a gateway's clocks | `since` as a duration found all ten deeds. With `until` too it did not: [N1560](bugs/N1560-until-duration-hides-verdicts.md). |
| A successor chain, then each tap killed and paused | The old chain lost no packet. Nothing honest was accused, and every deed was told. |
| Restores, with the taps changed over at once or 50 s later | The backup's verdicts were kept, the time between had its record, and an export of it said INCOMPLETE. |

One run of the live check with every fault, on a later build, found [N1562](bugs/N1562-date-misses-stalled-taggers-blocks.md). The machine's load was 150 on 32 cores, where the check needs three quiet ones.
Its 9,000 other violations were not traced. Most are lost or late packets, but 63 are `false_intact`, 4 `false_tampered` and 3 `shown_unsaved`, so it must be run again on a quiet machine.

These are within the promises, and may surprise a tenant:

- A tagger that was dead for 40 s raised no incident until it was back, so nothing was pushed while packets passed unwatched.
- An upgrade raises up to five `coverage_lost` incidents on a chain, one for each reason and place. On an idle chain they are warnings, since they reach back to its last verdict.
- For about 30 s after an upgrade, findings had `packets: 0`, as sequels do. Plain restarts of the same nodes did not do that. An incident adds sequels to its `packets`.
- Severity goes by an incident's span. Two restarts of 2 s, 19 s apart, made a warning of seven unknown keepalives.
- After a restore, the `verdicts_lost` record of a chain that had no verdict begins in 1970.

Not tried: separate machines and bundles, the package, the web page, and counting the packets that the kernel held when its tagger was killed.
# Trying the new designs

A tester (a model) that wrote none of them tried these on the real programs, in the networks of `tests/pilot`. Traffic was under 2,000 packets/s but for the TCP that filled a shaper,
on four cores of a shared machine. Each trial ran once.

| Design | Tried | Result |
|---|---|---|
| Staged chains | Both directions, two firewalls, a routed link and a proxy, with the link and the permissions left out | `chain check` named the link, `reject` and `may_drop`, over three checks. For the proxy it offered `nat` and `normalize`, which `apply` refused beside the chain's selector. The manual now warns of that. |
| | The tenant asked for its chains, flows, hours, verdicts, timing, export, report, incidents, streams, an acknowledgement and its trail, by name, id and cursor, and had a webhook | It saw nothing. The manual had read as if the tenant's trail showed the changes. Going live left about 2 s of blocks of unknown contents. |
| Reloading taps | A witness, an exit and then four servers at once, under 60 drops and alterations a second | Each of 1,167 deeds was named, and all else was clean. |
| | The old or the new process killed 20, 150 and 400 ms after the new one began | No false finding. Each deed that was not named lay in a time of unknown contents. For 3 s after such a gap, an alteration reads `drop`, with `modify` under `or`. |
| | Either process paused for 4 s; a new key before and during it; two chains on a trunk, with fragments, merged frames and blocked packets | No finding. Only the chain with the new key had a gap, as the manual says. A new process that was paused early cost an ordinary restart. |
| | A firewall with `reject` | Never handed over, as the manual says. With its verifier restarted 6 s later, and again after 6 s more, strays said `tap_blind` for all that time, while most blocks were clean. We did not look for the cause. |
| One carrier | Three guests of another tenant, with deeds on two; the carrier silent, jammed, tampered with, given a new key and removed; the verifier killed | Every deed was named, on its own chain only. No guest was clean while the carrier was silent or removed, or stood in a full queue. A guest with `carries = "none"` and no carrier says `timing_noise`, though nothing is noisy. |
| Congestion | Bursts of aimed drops, distinct and identical, beside a full `tbf` | Exactly as many read as congestion as it counted: 663. |
| | A `tbf` that cuts merged frames | [N1760](bugs/N1760-cutting-shaper-hides-aimed-drops.md) |
| Keys | 15 requests with each of five lesser keys; a key for another owner or a longer life; expiry in a stream; withdrawal | Nobody was let in. The trail prints a key's expiry in nanoseconds. |
| Reports | One before a restore, and one after | The first one's signature was checked. Both said why they were incomplete. |
| `backup --since` | A restore from three files out of order, and from three sets that lacked one | The 8,047 verdicts and both trails came back byte for byte, with an acknowledgement. The staged chain stayed hidden, and the keys were ended. Each short set was refused. |
| | Changes after the backup | [N1761](bugs/N1761-restore-reuses-audit-numbers.md) |

Not tried: signing in by OpenID Connect, injections and detours during a reload, a reload of a chain with several instances, and retention between two backups.
