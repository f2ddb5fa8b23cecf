# Holding on evidence

A tagger held unless it knew of an obstacle ([holding in the kernel](holding-in-the-kernel.md)). Testers (models) then found four that it did not know of: udev (H1001), a partial filter (H403),
an ifb device (H413) and a small ring (H414). Each lost or reordered a tenant's packets for as long as the chain lived, and `status` was healthy.

The rule now: **a spell begins only on evidence that it will do no harm, and the tagger checks what became of every frame that it held.**

| When | The evidence | What it stops |
|---|---|---|
| As a hook changes | The process clears it: all that is there is known to be harmless. A change to tcx voids that at once. | H403, H413, and kinds of filter or device that we have not met |
| As a spell begins | The hub has a carrier, and the queue's own qdisc has the plug waiting | H1001, H1002, and a qdisc that was replaced. No frame has been put in yet. |
| As frames come back | A queue owes the sum of its frames' seals: length, addresses, VLAN, mark, priority, and at `tx` the interface | Loss, doubling, change and the wrong way |
| At each `rx` frame | The last one reached the last filter | Overtaking, before the process hears of a filter |
| As a spell ends | Not eight in a row were over a `max_delay` late | A slow timer or queue |

Harm makes the tagger distrust the chain for 1 s, and four times as long each time, up to 68 minutes. So an unknown cause costs the spells that were going on, seven times in the first hour.

## Options

| Option | Outcome |
|---|---|
| Judge another's `rx` program only by what it has done | It keeps such hosts clean, but the first frame that it takes may pass held ones. We chose order. It stays as the second guard. |
| Put `from_ingress` into the seal | Reasoned only. It would find H413, after a loss, and would also end holds wherever tc redirects frames to an ordinary device, which ignores that bit. |
| The process sends probes through idle queues | Reasoned only. A spell may still begin between two probes. To read the qdisc's length leaves no such time. |
| Follow a frame past the point, by the `kfree_skb` tracepoint or by drop counters | Reasoned only. A firewall's or a shaper's own drops would look the same, and one tenant's would stop another's holds. |
| Let a spell go in portions | Reasoned only. Portions need plugs between them, and a spell is ended early by dropping its plugs. |
| **End a spell at 128 wire packets** | Built, for H414. |

## What the smaller limit costs

Each figure is of one run on three crowded cores. **The busy reference server was not measured,** and its spells will be cut after about 0.4 ms.

| | 512 packets | 128 |
|---|---|---|
| A lone chain of 100,000 packets/s in trains, on veths: clean; `timing_noise` | 94%; 0 | 88%; 0 |
| The same at 300,000, where the taps overflowed: `timing_noise` | 0 | 0 |
| `bench cluster --attach kernel --rate 50000 --servers 1`: timely coverage; held | 98.9%; 51% | 96.8%; 35% |

With a limit of 21, which cuts that run's spells as 128 would a busy server's, coverage was 78%. So a busy server may well lose coverage. It did, and the limit now [follows the host's queues](fitting-spells-to-queues.md).

## What the checks cannot see

- What happens behind the point. A queue there with room for under 256 packets can still overflow (N2320, N2323).
- At `rx`, the frame itself leave its ifb device. Its twin, which follows it through the same queue, is checked.
- A frame's payload. Linux may finish its checksum or cut it on the way, so its bytes may rightly differ.
