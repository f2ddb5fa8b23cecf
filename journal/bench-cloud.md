# A bench of a living cloud

**Problem.** The ports' script changes one port a second, on one server, with drops alone. It cannot say what share of a cloud's packets is covered. [The lab](../lab/README.md#a-living-cloud) describes `bench cloud`.

## First figures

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

So the goals were not met. A third run (seed 5) shared its cores with three test programs, and had 72.6%, 1,240 of 1,266 deeds and no wrong verdict.

- The reload cost about 3,000 packets in seed 7, and one or two deeds in each run. The other untold deeds were in gaps at no planned fault, probably [N4692](bugs/N4692-a-ports-lost-race-blinds-the-chain.md) under load.
- After the new key, a migration's copies had no `switched` label for about half a minute, and so were critical. That is N4723. Two such incidents in each run had begun earlier with a deed; whether the fix removes both is not measured.
- In seed 7 a guest stopped and lost 26 packets, and started again. An injection in that connection 1.2 to 1.4 s later was told with one of the losses as a `modify`, with `inject` under `or`. The manual allows that for 3 s.
  The checker allowed 1 s, and counted it as wrong. It was widened to 3 s, which is reviewed below.
- A planned move alone made `status` unhealthy: [N4691](bugs/N4691-status-stuck-at-a-planned-move.md).
- Shorter runs found [N4690](bugs/N4690-lost-forgery-reads-as-reroute.md).
- Seed 6 once logged "chain web is not watched: cannot look for an interface: No such device", as a port went. That was not traced.

## What each step gained

Each row is one run of five minutes, on four cores of the same VM. Other builds and tests kept its load at 30 to 120, and no quiet run has been made. The steps add up.

| Step | Seed | Coverage | Deeds untold | Wrong | Needless critical | `status` complaints |
|---|---|---|---|---|---|---|
| Before | 7 | 92.4% | 6 of 1,388 | 0 | 0 | 10 |
| [Reloads](reloads.md), and 1.2 s for an idle server | 7 | 86.6% | 3 of 1,381 | 1 | 0 | 8 |
| The map is filled before attaching (N4692) | 6 | 98.9% | 0 of 1,161 | 0 | 0 | 3 |
| N5302, N4691, 0.8 s, and no rest when a port goes | 7 | 99.4% | 0 of 1,392 | 0 | 1, the checker's | 0 |
| The same | 6 | 95.4% | 5 of 1,155 | 0 | 2 | 2 |
| The same, with the checker's fix | 6 | 96.8% | 3 of 1,163 | 0 | 0 | 2 |
| The same, beside our own tests | 8 | 98.6% | 0 of 1,258 | 0 | 2 | 4 |

- **The untold deeds** were all in gaps. Before, four were at the reload, one at a port's birth, and one in seconds when two servers' taps were silent.
- **The second row is worse** because taps lost the race at most births for a minute. Its wrong verdict was real: [N5302](bugs/N5302-frame-logged-for-another-point.md). We first suspected the checker, and the new limit.
- **The fifth and sixth rows** each had two or three spells of 2 to 6 s in which a guest server's taps were late or silent ([N5304](bugs/N5304-taps-stall-at-a-port-change.md)). All their untold deeds were in those. So the goals are met only in a run without such a spell.
- **The last row's incidents** are real: [N5305](bugs/N5305-copies-lose-their-label-at-a-move.md). Its reload was followed by a gap of about 2 s: [N5306](bugs/N5306-reloaded-tap-doubts-a-reused-name.md).
- **The fourth row's incident** was a real injection in a connection that had just migrated, and the product had labelled every copy. The checker gave the label to the injection, since one copy was sent microseconds before its block began. It now allows the 20 ms that it does elsewhere. The fifth row's two were before that fix, and were not traced.
- **What the fourth row lacks** of 100%: the run's last round, which nothing carries (0.17%); the round before the new key (0.18%); the last round of a server whose guests have all stopped (0.07%); and `timing_noise` (0.14%).
- A tagger held nothing for 0.1 s whenever a port went, lest later frames pass held ones. A port that has gone has none. Without that rest `timing_noise` fell from 2,990 packets to 962 and 1,899, under loads that differed.

## Meeting the goals

Each row is one run of five minutes with 600 port changes, on four cores. Other builds and tests shared the kernel, and in the first three rows those cores too. No run had a wrong verdict.

| Build | Seed | Load | Coverage | Deeds untold | Needless critical | `status` healthy |
|---|---|---|---|---|---|---|
| eba5e3e6 | 8 | 25 to 65 | 96.3% | 4 of 1,256 | 1 | no |
| N5304's lists, N5306, N6350 | 8 | 80 to 100 | 92.4% | 5 of 1,241 | 0 | no |
| The same | 101 | 35 to 55 | 87.8% | 10 of 1,117 | 0 | no |
| The same | 102 | 35 | 99.3% | 1 of 1,192 | 0 | no |
| The exit attaches before the tagger's second program | 103 | 35 to 45 | 97.1% | 5 of 1,110 | 0 | no |
| The same | 104 | 45 | 99.6% | 0 of 1,244 | 0 | yes |

So the goals can be met, but not reliably beside other users of the lock on all interfaces. **What each step gained by itself is not known:** the machine differed more between runs than the builds did.

- **The first row** had [N5306](bugs/N5306-reloaded-tap-doubts-a-reused-name.md) at its reload, [N6350](bugs/N6350-a-copy-and-a-drop-read-as-modify.md), and four spells of blindness. Neither bug came again, and every reload since went on with its logs.
- **Every other untold deed** was in a spell when a guest server's taps were blind or silent ([N5304](bugs/N5304-taps-stall-at-a-port-change.md)). In seed 8's second run we made and removed 130 namespaces beside it, and traced one tap for 15 s.
  Seed 103 had two spells. The second came as we removed a dozen namespaces, and the first as its eight guests started together. Its other four minutes had none. What held the lock in seeds 101 and 102 was not traced.
- **The taps hold that lock themselves.** A grace period took 26 ms at the median and 206 ms at most, over 15 s at a load of 38. The tagger's two could both come before the exit's one, while a guest speaks after 0.1 to 0.5 s.
  Once the tagger no longer listed interfaces first, it was the exit that lost most races. So the tagger now pauses for 3 ms between its two.
- **What seed 104 lacks** of 100%: `timing_noise` (0.13%), and rounds that nothing carried (0.31%), of which two thirds were the run's last.
- "Cannot look for an interface: No such device" is, by reading, a port that went before a stalled tap could attach.

| Not built | Why, by reading |
|---|---|
| Give a new port `clsact`, whose filters wait for no grace period | Linux stops a running interface for that, and a frame that it lost would accuse the link. |
| Do so while the port is still down | Its guest is not yet known, and libvirt's own `ingress` qdisc could then not be added. |
| Attach first, and fill the map once the guest is known | The program would count frames that it had not logged, so the counts would prove nothing. |

## `make pilot`

On two busy cores, 15 of eba5e3e6's 17 scenarios passed. `scale-out` had 1 s of `tap_blind` as its instance joined ([N4664](bugs/N4664-joiner-excuses-its-link.md)), and passed when run again.
`geneve` failed twice in three runs: by `timing_noise`, and by drops at `ips`. Its switch runs in user space inside that hop. Stopped for 0.5 s, it lost frames at its socket, and the same finding came. So those drops were probably real, though that run's counters were not kept.

## An idle server

A packet is lost once later ones have overtaken it on the way to every instance. While one server's guests were idle, each drop therefore waited 3 s ([N5301](bugs/N5301-idle-exit-holds-up-the-chain.md)).

| Option | Why not, by reading |
|---|---|
| Leave out a server that has no port | It accuses nobody sooner. But it needs a new lapse, and does nothing for guests that are merely silent, which is the usual case with 64 servers. |
| Let other flows' verdicts pass the waiting block | The mark is one place in each tagger's log. The chain would still be behind. |
| A shorter limit on every link with instances | A busy function's long queue would be accused beside a fast one. |
| **0.8 s on a switched link to the exit, once the packet is overtaken at any instance** | Built. |

The cost: if one server's switch holds packets for 0.8 to 3 s while another's works, they now read `drop`. With one instance they already did after 0.4 s. A queue that is seen to be long has its 3 s again ([N5754](bugs/N5754-slow-exit-accused-beside-a-fast-one.md)). We tried 1.2 s first. A block may have ended 0.4 s before the drop in its round, and `status` still complained twice in a run.

## The checker's window

It takes a drop and an injection for one `modify`. The manual allows that only for an injection that comes while the dropped packet may still be inside: 3 s at most, and 0.5 s for dating by runs.
So 1 s was too strict, and 3 s is right. But it was measured from the verdict's span, either way, which let an injection come 5 s before or after the drop. It is now measured between the two, and forward only.

It is still laxer than the promises in three ways. It does not know when a packet was overtaken, which cuts the limit to 0.4 s. A sequel needs only some harm to its connection within 30 s. And a gap of any tap within 1 s makes an untold deed not wrong, though it still counts as untold.

## Choices

- **Tap devices and a switch in the lab,** rather than veths, a bridge and nftables. The lab then knows each packet's fate, and guests' ports are what a hypervisor makes. The traffic is only UDP, and no real OVN is in it.
- **A checker of its own.** `lab/check` follows one tagger's stream in one direction. This one holds the finished list against the harms, and is weaker: it does not know which packets a pooled block holds.
- **An incident with a deed may still count as without one.** Incidents gather a whole kind and place for 30 s, so under steady tampering the plain count was 0 while hundreds of copies were critical.
- **A new device is used after 0.1 to 0.5 s.** With no wait at a migration, coverage in 20 s was 62% (N4692).

Our first checker was wrong three ways: it ignored sequels, took no drop and injection for a `modify`, and paired greedily.

## Three at once

Three five-minute runs shared one otherwise idle machine at 96853f92, on 8 cores each, while the cloud stole some of its time. Seeds 201 to 203 covered 94.1 to 96.2%, and left 11 of 3,776 deeds untold. None stayed healthy, and none had a wrong verdict or a needless critical incident.
The three share Linux's lock on all interfaces, so this is likely [N5304](bugs/N5304-taps-stall-at-a-port-change.md).

Alone on such a machine, at aed389eb, seed 301 covered 99.4%, told all 1,124 deeds and stayed healthy, but counted one wrong verdict ([N6700](bugs/N6700-wrong-verdict-once-in-bench-cloud.md)).
Two more of that seed, side by side, had none. They covered 99.1 and 97.9%, left one deed untold, and were `STUCK` for moments.

[Taps that do not wait for Linux's lock](linuxs-lock.md) has the runs since.
