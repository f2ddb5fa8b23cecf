# A review of the tests that changed with clocks and handoffs

A model that wrote none of those changes read them, and mended the two that were weaker.

| Test | Judgement |
|---|---|
| `bench failover`'s `untrue_chains` | **Weaker, and mended.** A verifier that called every block `function_silent` would have passed as true. The recorder now counts the blocked packets that 1.2 s of silence followed. Only those may be missing from the policy drops, and each silent verdict must stand for one. |
| `HeldPackets.N387_*` | **Too loose for a limit, and mended.** It would have passed if the forgery were ignored. It now demands the doubt, also 1 s before the limit. |
| `bench failover`'s recorder | Accepted. Two deeds on one packet have no one true count. Altered packets that a firewall blocks are no longer played there. |
| `Sleeps.N3381_*`, `ClockNote.N595_*` | Accepted. The finding that the old test demanded was unproven. The new one still checks that a record covers the time, and `Sleeps.N3204_*` that the drops are told with the ledger up. |
| `RecordAfterAPowerCut.N851_*` | Accepted. It checks the flag on both sides. |
| `Instances.N3065_*`, `Keepalives.K31_*` | Accepted. Each checks that the deed is neither vouched for nor charged to an honest hop. |
| `Simulations.Open_N4300_*`, `U13_*` | Accepted. No seed was taken out, and the kinds of fault are now bounded. |
| `Excuses.N3420_*` | Accepted. The script was an expected failure. The test looks at three blocks of the outage, and also that the chain is clean afterwards. |
| `Firewall.U9_*` | Accepted, with U9's proof. |
| `Excuses.U17_*`, `Leftovers.N3104_*`, `Sleeps.N595_*` | Accepted. They are stricter. |
| `Histories.N2900_*` | Accepted. The trial now tells the core of a new key when a verifier would. |
| `Checkpoint.ALaterFormatIsRefusedByName` | Accepted. |

These had not been seen to fail. Each did, with one thing broken.

| Test | Broken |
|---|---|
| `ClockNote.N595_OnlyTheLedger*` | A lone clock passes. Also: the ledger's date is ignored. |
| `ClockNote.N595_TheLedgerShows*` | The ledger's date is ignored. |
| `ClockSteps.N595_*` | A new leader does not note that its clock has begun. |
| `ClockWatch.N3302_*` | The watch does not remember a step. |
| `Checkpoint.FormatSix*` | Format 6 is read with selectors. |

The reviewer changed two checks itself, and no second model has read those. [N4662](bugs/N4662-flagged-frame-seen-out-of-order.md) has the simulator log a flagged packet in order.
 [N4301](bugs/N4301-failover-bench-unknown-blocks-vary.md) moves one pair of verdicts from `changed` and `blinded` to `marginal`. The benchmark still exits 1 for it.
