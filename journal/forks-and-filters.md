# Forks, filters, and a chain's first minute

A developer (a model) did this on a shared machine of 32 EPYC cores, at a load of about 50. Figures are `bench verifier` in ns a packet, old and new side by side on four cores that no build used. Compare only within a row.
Shares of time come from stack samples of the verifier's own callbacks. It follows [slices.md](slices.md) and [calm-polls.md](calm-polls.md).

## Why a live verifier cost three times the bench's

`scoreboard single` gave about 2.3 us a packet where the bench gave 0.7. **We guessed sockets and TLS.** In a live profile the kernel had 18% and TLS 2%.

The larger cause is that the scoreboard's chains are ten seconds old, and have kernel witnesses. The bench's were inline, and so began with nothing inside. It now has `--in-kernel`.

| A kernel chain's | Its core | At `--rate 100000` |
|---|---|---|
| First 3 s | Counts every packet at every hop, unless 1,024 come at once, since all hops are in a shadow | With the next row: 1,228; 1,287; 1,373 |
| First 33 s | Recalls all that passes the firewall, and builds a filter of that for each checkpoint | |
| Next 33 s | Indexes those names, looks each packet up in them, and forgets them | 755 before N6050 was mended, and 1,035 after; one run |
| Later | Recalls only what was blocked | 657; one run |

So the scoreboard measures a start. The rest of the gap is a machine whose caches the lab shares, and real lapses, each of which casts a shadow.
We did not sift small chains in their first shadow. It would take about a third off the scoreboard's verifier, and spare a real chain 3 s of work once.

## Selectors and a way back

A chain whose second function gets only UDP cost 1.9 us a packet, so a million packets/s took two cores. There were three causes.

1. Each packet became a sighting at each point, since briefs had no routes. They now have a table of 64, by the marks in the envelope.
2. The point after the function was guessed from all that reached the next one, so it never added up and each run was fetched. A point is now guessed only from what it would have sent.
3. At the fork one way overtakes the other, so a run is not the next packets below. It is the next few of each way, and prefix sums find how many.

| `--chains 1 --rate 300000 --select` | ns | Questions a second |
|---|---|---|
| Before, in three runs | 1,934; 1,780; 1,918 | 1,010 |
| With the three, at the fork alone (one run, under load) | 1,151 | 1,035 |
| **And split at every point above it** | 518; 471; 518 | 54 |
| At 1,000,000 packets/s: before; after | 2,163; 729 | 3,200; 450 |

Coverage was the same to five digits. **The second row was our wrong guess,** that the fork alone needs splitting. Its packets go up in the order of their exit times, and the points above end their runs at other packets, so those were fetched instead.
The first two causes were not timed apart. A way back is the same fork, at the tagger. `networks_tests` has such chains, but no bench times them.

| Not built | Why |
|---|---|
| Taps send a count for each way | It needs no search, and serves three ways or more, which are still fetched. But the search is only a tenth of the cost, and this changes every tap's path. |
| Give the core each run grouped by way | The sieve's bands would be long again, which is about 100 ns. The exit's log must stay in the order of time, so every point would need the split. |

A run that has a blocked packet near its end is still fetched from the tagger, since nothing says where that packet stood in its own way.

## Smaller steps

| Step | Gain |
|---|---|
| Deflate a checkpoint's names and filters with no search for repeats, and size its tables by the input | zlib fell from 4.5% to 2.4% of the samples in a start. Whole runs cannot show it: 1,254; 1,369; 1,300 before, and 1,228; 1,287; 1,373 after. |
| Skip counting in a tick with no sighting, and hops that hold nothing | None: ticks stayed at 27% of the mix. Their time is first touches of memory, which only move. It is the commit "Spare a core's empty ticks their counting", and the next takes it back. |
| The sieve asks a firewall's filters ([N6050](bugs/N6050-sieve-passes-a-twin-in-a-filter.md)) | A cost, while there are filters: one kernel chain of 150,000 packets/s took 597 ns for 253 from its 34th to its 54th second, and 647 and 868 for 281 and 449 on a loaded core. At 700,000 the filters stay full, and from 68 s on it takes 346. |
| Read all of a probe's words before thinning the list, so that the misses overlap | None: 710 and 772, for 647 and 868. It was not committed. |

## What stands in the way

**The targets for plain chains are still missed.** One busy chain takes 261 ns before and 273 after, against 150 and a floor of 70. With `--nat` one run gave 302, and nothing here touches that path.
The busy server's mix gave 510 before and 635 after, and a smaller one 993 and 884. Two cores of this machine differ by that much, and the profiles are the same.

| Share, in %, without the samples that fell in the bench's own clock | One busy chain | 160 chains of the mix |
|---|---|---|
| The core's ticks | 10 | 30 |
| The sieve | 25 | 17 |
| Recovering runs | 19 | 16 |
| Dealing packets into blocks, and their timing | 18 | 5 |
| Reading answers | 9 | 12 |
| Checkpoints | 8 | 4 |

No function has over a tenth of either. A busy chain touches each packet's 32 bytes in seven passes, and only joining those would halve it.

On the mix the next step is the overtakers. The exit dates each packet, so the sieve keeps three in every tick, and each is counted at all seven hops: 60 packets/s for every chain, however quiet.
They matter only while an older packet is inside that hop. We estimate 15% from leaving out the others. It needs a proof that the packets which straddled the last pull have come out, and was not built.
