# Auditing points

A point is a tc filter, and Linux has ways round one: an earlier filter (G9), tcx (G7), XDP, `ifb`'s flag (N961, N963), `PACKET_QDISC_BYPASS` (N963) and `bpf_redirect_peer` (G8).
The tap never learned that it had missed anything. So injected packets read clean, honest ones read `reroute`, or a chain looked idle and healthy.

The rule now: **time is watched only once the program's count has agreed with the link's.** A pull calls a log complete only that far.

## Who can count what a filter misses

These rows are from an earlier study of eight ways round a filter, and not from these runs.

| Observer | Misses |
|---|---|
| A packet socket | `ifb`'s flag, as the filter does |
| First in tcx | All but an earlier filter or program |
| Tracepoints | Four of the eight, and costs every other interface 0.3 µs a packet |
| The interface's own counter | `bpf_redirect_peer` |
| **The receiving end's counter** | None. Built. |
| A bridge that the tap owns | None, and it would end F80. But every interface must be rewired. Not built. |

## The balance

A thread reads the program's count, the link's, and the program's again, every 40 ms. It is a thread because `RTM_GETLINK` takes the lock that all a host's interfaces share,
and an inline chain must not wait for that. A surplus that lasts 0.5 s and five samples makes the time since the last agreement `tap_blind`.

The study left three cases in which the counts disagree.

| Case | What was done |
|---|---|
| Some merged frames are cut behind the hook and others are not | The program keeps two counts: as if ordinary merged frames stay whole, and at most. The first is used if the veth has all its offloads, no qdisc and no shaper. Otherwise the second is, and what stays whole is a deficit. |
| A shaper drops or keeps frames | A deficit is no blindness, since the program saw those frames. It is written off after 0.5 s unless a queue stands, so it can hide as many frames only for that long. |
| The namespace's administrator drops 50 frames and forges 50 | Left, and the guide says so. |

A card's counter may lag by seconds and counts in other units, so there only a flow of which the program sees nothing is told. That was reasoned, and no card was run.

**A wrong first try:** when the unit changed, the balance began anew. A shaper that had just been added then held frames that the new base did not know, and honest traffic
read `tap_blind`. Now the count changes its unit from when the link was last looked at, and a new balance adds what is queued.

**A second:** the first sample alone set the base. Under emulation, one run in eight caught a frame between the two counters there, and so had a surplus of one for good.
The base is now the greatest of the first five, so a hook's first 0.2 s are not audited.

On the real programs, on Linux 7.3:

| Case | Before | Now |
|---|---|---|
| A tcx program accepts all | No verdict, healthy | `tap_blind`, not healthy |
| An earlier filter accepts all | `reroute` | 1,500 of 1,500 `tap_blind`, no finding |
| 50 packets by `bpf_redirect_peer` | Clean | 624 of 1,800 `tap_blind` |
| 50 by `PACKET_QDISC_BYPASS` | Clean | 1,001 of 2,500 `tap_blind` |

It costs each tap 25 wake-ups a second, and a log is complete up to 40 ms later. In one run of a typical server, the five taps' processes took 0.073 cores, against about 0.045 in one before.
That is a lot beside the target of 0.05 for a whole server. One thread for all a server's taps, and sockets that stay open, should take most of it away.

## A shared shaper

The audit turned N1062's false `drop` into `tap_blind`, which is not enough for honest traffic. A point skipped every frame from its shaper as one that it had seen.
But `ifb` sets `tc_skip_classify`, and the action of the device that it gives the frame back to clears it. So a frame that still has that bit is on its second visit, and any other on its first.

## Not done

- **Attaching first by tcx.** It would make chains beside Cilium clean and end F80 from Linux 6.6. But every tap of a host must change at once to keep their order, and a tagger's
  held frames need its last tc filter at `rx`, which Cilium's programs never let a frame reach. With the audit, a tcx program that is taken off is now noticed, which was the old objection.
- **F80, K24 and N491** are as they were.
