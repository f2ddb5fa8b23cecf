# The live checker matches findings to true fates, once

## The problem

Under plain overload, with no fault, `bench cluster` reported from 1 to thousands of wrong verdicts a run. An earlier study, whose figures are not from my own runs,
traced 4,863 `false_tampered` and found that 4,792 were the checker's own mistake. It found three more faults of the checker, and one of the lab:

| Seen | Cause |
|---|---|
| `false_tampered` | A block's nameless finding took a packet that a later stray rightly named. |
| `false_clean`, `policy_count` | A packet passed the tagger unlogged. The checker ignored the record of that if the block's count fitted its loose bounds. |
| `wrong_finding` | The lab stopped following a packet once it had rerouted it, and then lost it. |
| `packet_count` | The tagger's cache was parsed with its checksum header, which silently gave no keys. So two connections with one tag were not seen to share a flow. |

The old checker took packets for findings as verdicts came, in eight passes, and left the rest to two more structures with their own reaches and their own
rearranging. Each pass had been added for one false alarm. What it still could not explain near a loss of the lab's, it counted as `stray_findings` and let pass.
A new verifier was about to be judged by it, and would not share the habits that those passes were fitted to.

## The design

The lab writes down **deeds**. One is a set of readings (kind and place), a connection, a time, and the blocks that may hold its packet. The lab's own accidents are
deeds too: a **slip** is a loss in one of its sockets or a hold past a hop's limit, with the stages where that can have happened. A packet is followed to its end whatever
was done to it, so it may have several. Findings become claims, and one largest matching pairs the two when the run ends.

Deeds are seated in order of duty: required, excusable within a budget, excusable, optional. An augmenting path never unseats a deed or empties a claim. So every required deed
is told if any matching does that, and after the last tier as many claims are met as any matching meets. Budgets are tables that open last, so they too are spent
in the best way, where they used to be spent in the order of arrival.

| Option | Result |
|---|---|
| Make nameless findings wait for named ones | The earlier study tried it: 1 to 358 `false_tampered` stayed, and it made `block_skipped`. |
| A matching over a sliding window | Not built. A path can reach back any distance through a row of nameless findings, so each edge of the window needs a tolerance. |
| One matching at the end (built) | Exact. It keeps every deed, and a wrong finding shows only when the run ends. |
| A maximum flow with a node for each deed | Not built. Two million slips that each fit some hundred nameless claims are too many edges. Deeds share interned lists of claims instead, and a failed search leaves what it visited marked. |
| Two matchings of halves, as the simulator's audit has | Not taken. There a `modify` can stand for a drop whose injection is also told by itself. The old live checker caught that. |

Two things are not one to one. A `modify` may tell of a drop and an injection. The injection takes the claim, which opens a seat that a drop must then fill. Choosing the drop
at once would be wrong, since a connection may have lost many and only one fits some other finding. This step is exact only where the pair is needed by a required deed or by a claim that is left over.
And a sequel may be the second half of a modification or reroute, so each of those has a second guest that fits only sequels. A drop has one half, and a sequel beside its finding is `told_twice`.

## Packets that passed the tagger unlogged

The aim was to record these one by one. The lab cannot: such a packet leaves as any other, and only the tagger knows. Reading its ring would make the checker trust what it checks.
What a tenant has is the record's time and each block's count. So any packet of a record's time may be in no block, and the counts limit how many: a vouched block must have
as many unharmed candidates as it counts. The old rule asked whether the block had fewer packets than were surely in it, which misses a shortfall of one or two, as a block's ends are never sure.

The same rule closed a hole. A packet that the first link's socket lost is in some block, but the lab does not know its time. A clean block that counted such a packet used to pass.

## A stamp that is too early

With the matching in place, a starved run still had 29 `block_skipped`. My guess was that unlogged packets had overtaken a held one, so that its logged time was before its lower bound. A trace of 11 cases showed the
opposite. In each, the tagger's record began 0.2 to 1.5 ms *after* the packet's stamp at the first link. Linux stamps a packet in `netif_rx_internal`, as the veth queues it, and a
program on that device runs only when the queue is served. The stamp survives local delivery. So the first link's stamp was never an upper bound, and is only nearly one on a machine with idle cores.

The time at which the lab read the packet is a true bound, but a starved lab reads seconds late, and then no packet would be surely in any block. The checker takes the earlier of that and the stamp plus 20 ms.
In a healthy run this widens a packet's time by at most a tick of the lab. `netdev_tstamp_prequeue=0` would not help: the stamp would still precede the program, and the setting is the whole machine's.

## What became stricter, and what did not

Gone are three tolerances: a wrong finding near a loss of the lab's passed, any tampering within 5 s of such a loss could go untold, and a packet that the first link lost unseen could explain any number of
findings. A loss of the lab's now explains a drop only at its own place. `identical_copies` and `function_silent` no longer excuse an untold deed.

Three things are looser, since no promise asks for them. A stray about a packet that a firewall let go late had to be within 0.5 s of that moment, and now has the 10 s of any other. In `faults` and in the audit,
packets with copies spend no budget, as the requirements now allow. And a packet's time has the width above.

## Figures

All runs are `bench cluster --attach kernel --seconds 10` against the old verifier, on a machine that others kept at a load of 40 to 90 on 32 cores. So no two runs of one command met the same
losses. Small rings came from a throwaway patch. The runs marked * were before the stamp was mended. T is `false_tampered`, 2 is `told_twice`, W `wrong_finding`, P `policy_count`, N `packet_count` and S `block_skipped`.

| Packets/s, servers | Cores | Ring | Lost by the lab | Old checker | New checker |
|---|---|---|---|---|---|
| 900,000, 3 | 12 | 32 MiB | 2.6 million | | 0*, with 2.1 million told losses each matched to its packet |
| 900,000, 3 | 8 to 12 | 1 MiB | 2.1 to 3.7 million | | 199T 29S*; 7T 11S 1N 1P*; 94T 4×2 2S; 7T |
| 300,000, 1 | 4 | 32 MiB | 711,000 | | 0 |
| 300,000, 2 | 4 | 1 MiB | 256,000 to 954,000 | | 188T 1×2; 15T; 823T 5×2; 31T 4×2 |
| 250,000, 1, on 2 chains for 30 s | 4 | 32 MiB | 1.3 million | | 0 |
| 100,000, 1 | 4 | 256 or 512 KiB | 0 | 3T 1W | 0*; 1×2 |
| 50,000, 1, `--attacks drop --tamper 0.02 --flows connection` | 4 | 512 KiB | 300,000 to 321,000 | (3 `false_clean` and 14 others, in the earlier study) | 2P*; 1P |
| 50,000, 1, all attacks | 4 | 512 KiB | 312,000 to 350,000 | | 1×2*; 1P |
| 25,000, 1, `--tamper 0.01` | 4 | 128 KiB | 0 to 558 | 5T 1W | 0* |

No run had a `false_clean`. For what remains, a throwaway build dumped every tap's records and lapses beside the lab's sightings.

| What remains | Traced | Whose |
|---|---|---|
| T: `inject` on the first link | 4 cases. Each packet passed the tagger unlogged, in a lapse whose count was exact, and reached the firewall 0.35 to 1.0 s later. | The verifier's |
| T: a nameless `modify` at `ids>dpi` or `dpi`, which the earlier study could not trace | 3 chains. Every packet of that time was delivered or blocked. At each of the eight points, every unlogged packet could be given a lapse of its time, within the counts. | The verifier's |
| Told twice | 2 cases: one modification and one reroute, each told as a drop and as an injection. | The verifier's |
| P | Not packet by packet. Three tampered blocks counted one more policy drop than can have happened. The two that I read each had a `modify` on the first link where only drops were done. A chain showed 11 policy sends for 10. | The verifier's, by inference |
| S, after the stamp was mended | Not traced: 2 packets in one run. They did not recur in the 10 runs that were dumped. | Unknown. The stamp may have been over 20 ms early. |

The checker's own cost, on made-up truth of 500,000 packets/s for 10 s (one run each, thread CPU):

| Lost by the lab | Old | New | The matching at the end | Memory, old and new |
|---|---|---|---|---|
| 0.001% | 325 ns a packet | 320 ns | 0.08 s | 122 and 125 MB |
| 5% | 381 ns | 421 ns | 0.56 s | 217 and 194 MB |
| 30% | 428 ns | 950 ns | 4.9 s | 235 and 400 MB |

So 2 million packets/s take about 0.65 cores, over one thread for each server. A simulated seed takes 0.17 s of CPU, so 100,000 take 4.7 core-hours.

`tests/lab/planted_test.cc` makes 400 random histories with right verdicts, 300 of them overloaded, and plants each of 15 errors in 40 quiet and 40 overloaded ones. All 1,200 are caught. In those histories every deed is told.
Where the lab has slips that no finding tells of, a nameless drop at that place can take one, whatever the verifier meant by it. Nothing in a verdict could show that.
