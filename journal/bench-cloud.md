# A bench of a living cloud

**Problem.** The ports' script changes one port a second, on one server, with drops alone. It cannot say what share of a cloud's packets is covered. [The lab](../docs/internals/lab.md#a-living-cloud) describes `bench cloud`.

## Figures

Two runs of five minutes, on three cores of a 32-core Xeon VM whose load average was 55 to 100 from other builds and tests. No quiet run has been made. Both were before N4723's fix.

| | Seed 6 | Seed 7, at nice -10 | Goal |
|---|---|---|---|
| Port changes | 600 | 600 | 300 |
| Packets | 579,265 | 677,763 | |
| Timely coverage | 91.5% | 94.7% | 99% |
| Late; `tap_blind` or `no_evidence`; only `intact` | 2.9%; 4.0%; 1.2% | 2.6%; 1.4%; 1.2% | |
| Deeds told | 1,148 of 1,155 | 1,383 of 1,388 | all |
| Critical incidents without a deed | 2 | 3 | 0 |
| Wrong verdicts | 0 | 1, see below | 0 |
| `status` stayed healthy | no | no | yes |

So the goals are not met. A third run (seed 5) shared its cores with three test programs, and had 72.6%, 1,240 of 1,266 deeds and no wrong verdict.

- The reload cost about 3,000 packets in seed 7, and one or two deeds in each run. The other untold deeds were in gaps at no planned fault, probably [N4692](bugs/N4692-a-ports-lost-race-blinds-the-chain.md) under load.
- After the new key, a migration's copies had no `switched` label for about half a minute, and so were critical. That is N4723. Two such incidents in each run had begun earlier with a deed; whether the fix removes both is not measured.
- In seed 7 a guest stopped and lost 26 packets, and started again. An injection in that connection 1.2 to 1.4 s later was told with one of the losses as a `modify`, with `inject` under `or`. The manual allows that for 3 s.
  The checker allowed 1 s, and counted it as wrong. It now allows 3 s; the run was not repeated.
- A planned move alone makes `status` unhealthy: [N4691](bugs/N4691-status-stuck-at-a-planned-move.md).
- Shorter runs found [N4690](bugs/N4690-lost-forgery-reads-as-reroute.md).
- Seed 6 once logged "chain web is not watched: cannot look for an interface: No such device", as a port went. That was not traced.

## Choices

- **Tap devices and a switch in the lab,** rather than veths, a bridge and nftables. The lab then knows each packet's fate, and guests' ports are what a hypervisor makes. The traffic is only UDP, and no real OVN is in it.
- **A checker of its own.** `lab/check` follows one tagger's stream in one direction. This one holds the finished list against the harms, and is weaker: it does not know which packets a pooled block holds.
- **An incident with a deed may still count as without one.** Incidents gather a whole kind and place for 30 s, so under steady tampering the plain count was 0 while hundreds of copies were critical.
- **A new device is used after 0.1 to 0.5 s.** With no wait at a migration, coverage in 20 s was 62% (N4692).

Our first checker was wrong three ways: it ignored sequels, took no drop and injection for a `modify`, and paired greedily.
