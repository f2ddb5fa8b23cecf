# Floods in the verifier

One flow overloaded the taps for 10 s, and its verifier held 1 GB and never caught up, or gave the backlog up. Each packet that a tap
had shed cost a `Missing` record, a copy group and entries in three indexes. Each that passed during the lapse cost an `Exposure` entry.

Live runs had four cores of a shared 32-core VM at a load of 60 to 95, so the flood reached anything from 0.5 to 3.9 million packets/s.
No two are alike. Only the figures from the simulator compare like with like.

## Options

| Option | Outcome |
|---|---|
| Settle a run by its count, without reading it | Not built. The hop above needs the lost packets' digests for its own sums, and without them a late packet cannot be told from an injected one. |
| Treat a great lapse as blindness | Not built. It would excuse any number of drops. |
| Flat hash tables throughout | Not built. They would leave a record of over 200 bytes and several cache misses for each packet. |
| **One record for a run's losses, and 16 bytes for each packet** | Built: `Shed`. |

## What was built

A run is in a flood if it has at least 256 packets at 100,000 a second, or follows such a run within 50 ms, and a tap of the hop was
losing packets while it crossed. If it lost 32 or more, they are one batch.

- The batch is charged to the lapses when its wait ends, less those that turned up. What the budgets do not cover is a drop.
- An extra packet is looked up in the batches, so injections, modifications and reroutes are still found. The index is built only then.
- Shed packets have no copy groups. Instead every block that gets a packet while they are awaited is of unknown contents.
- A passing packet is exposed only if it is known to have copies. Those sent just after the flood are all exposed, since copies that
  are out of step must pass through them.

| Change | Before | After | Method |
|---|---|---|---|
| Batches | 714 bytes more for each shed packet than with no loss | 188 fewer, as later taps never log it | Peak heap of the simulated chain in `shed_test.cc` |
| No group for a delivered packet until a copy comes | 334 bytes for each packet inside | 297 | The same, with a link of 300 ms. Most of it is the simulator's. |
| A search stops at packets sent too late; the matcher keys a link's copies by envelope | 11.2 s | 1.7 s | CPU for 200,000 identical packets with changed headers; 0.7 s if untouched |
| Missing packets that are spoken for are set aside, and firewalls are not searched for unexplained losses | 36.0 s | 1.5 s | CPU for 300,000 identical packets, all blocked, and half also led around. The search's cap had made 92,362 of those reroutes read as injections. |

Live, with three slow chains of another tenant on the same verifier and taps:

| | Peak memory | The flooded chain | The neighbours' worst age |
|---|---|---|---|
| Before, 2.3 million packets/s, one run | 1,020 MB | Backlog given up | 2.6 s or more |
| After, 1.1 to 2.0 million, five runs | 319, 354, 494, 632 and 975 MB | Current 4 s after the flood in two runs, within 13 s in one, still behind then in one; given up in one | 1.8 to 2.9 s |
| The exit paused 3 s under 190,000 packets/s, before | 394 MB, 3.3 s of CPU | Current within 8 s of the pause's end | 3.7 s, the pause's own |
| The same, after | 75 MB, 0.8 s of CPU | Within 4 s | 3.8 s |

## Wrong guesses

The first version asked whether a lapse overlapped the run's own time. Behind a function with a long queue, the lapse comes later. That
version also left out the short runs that a pull cuts, and gave every packet inside the chain a group. It gained nothing live.

## What is left

- Memory follows the rate and the waits, until the chain outgrows its tenant's share and its backlog is given up.
- A chain that queues for seconds has millions of packets inside when a block ends, and `Copies` keeps an entry for each. That leads the
  profile of the slower runs. The run of 975 MB was not profiled.
- Packets that a passive tap missed, that a function with `may_drop` kept, or that passed while the upper tap was blind still cost a record each.
- A shed packet that turns up more than 3.25 s later, and after its wait, is told as injected. A drop or a reroute is listed too.
- A packet that is late in a flood, and whose copies overlap but are never in one run, may get out of step unseen. No test has shown it.
