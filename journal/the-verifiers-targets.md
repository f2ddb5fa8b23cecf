# The verifier's targets

A developer (a model) did this on 12 cores of an EPYC VM whose other 20 were full of compilers, and share its cache. **No run had an idle machine,** and the failover has fewer than the three runs that we wanted. The old build is ebd9b0e1.

| | ee3e5331 (not our runs) | ebd9b0e1 | Now | Target | Floor | What was tried |
|---|---|---|---|---|---|---|
| 500,000 flows: slowest verdict, s | 8 to 12 | 2.02; 2.11 beside builds | 1.82, 2.20 | Under 2: **met in one run of two** | 1.65, a MAC's limit, and 0.1 to save and read | [Slices](slices.md), [spill threads](spill-threads.md) |
| Killed: readers behind, s | 14 | 9.4 | 3.4, 6.4 | 3: **missed** | About 2.2, [below](#where-a-failover-goes-now) | The same, and [more heirs](where-a-failover-goes.md) |
| The same with four heirs | | | No figure: its one run was starved, and 26 s behind with no fault | | | [3.0 to 3.4 at half the size](where-a-failover-goes.md#what-was-tried) |
| Moved: readers behind, s | | 3.8 to 4.8 on 32 cores (not our runs) | 4.6 | 3: **missed** | 0, if the heir replayed before it claimed | [A faster drain](where-a-failover-goes.md#what-was-tried) |
| One busy chain, ns a packet | 1,100 | 227, 246, 217 | 207, 237, 216 | 150: **missed** | 70 | [The sieve](the-sieve.md), [slices](slices.md), [forks](forks-and-filters.md#what-stands-in-the-way) |
| With `nat` | 2,200 | 378, 390, 401 | 369, 393, 361 | 300: **missed**; 302 on a calmer day | About 140, for two names a packet | The same |
| With a selector | | 612, 584, 661 | 573, 623, 600 | | About 120, with the split | [Forks](forks-and-filters.md#selectors-and-a-way-back) |
| The busy server's 480 chains: `bench verifier`, us | 2.6 | 1.03, 0.95, 0.99 | 1.04, 1.09, 1.03 | 0.7: **missed** | About 0.3, [below](#the-busy-server) | [Calm polls](calm-polls.md), [prefetching](verifier-speed.md) |
| The same live, in its first 12 s | About 3 | 2.2, 2.0 | **2.2, 2.6** | | | |
| One chain of 10 Gbit/s reads clean | 2 Gbit/s | | Not run. By the rows above, a million packets/s take 0.2 to 0.6 cores of a verifier. | | | [The taps are the limit](the-tenants-targets.md) |
| Twice the load: covered; neighbours | 7 to 23; 100% | 19 to 28; 99.5 to 100% (not our runs) | Not run | 40; 99% | 50; 100% | [Shedding](overloaded-server.md), [parking](packets-that-some-taps-log.md) |

**Nothing here made a packet cheaper.** Those rows differ by their noise, but the live server may have become dearer, as it would if it spills. Two pairs cannot tell, and the newer build has that day's other changes too.

## Where a failover goes now

`bench failover --runs kill --seconds 16 --disturb-after 8 --timeline` makes 550,000 verdicts a second.

| From the kill, s | The better run | Floor | Why |
|---|---|---|---|
| The heir has its chains | 0.55 | 0.4 to 0.7 | 675 ms since the last heartbeat |
| Its first verdicts | 1.3 | 0.5 more | Claims, and about 4 s of logs to pull and decode. Checkpoints are 1 to 2 s old, and reach back as far again. |
| All are decided and saved | 3.1 | 1.3 more | The heaviest chain's 4 s, at 1.6 us a packet on one thread, while more come |
| Readers are current | 3.4 in all, the last at 4.2 | 0.2 more, less the 0.4 that a current reader has to spare | |

That adds up to a floor of 2.0 to 2.3 s. Three limits stood in a row, and each showed only once the one before was gone.

| Limit | Change | Gain |
|---|---|---|
| The heir's own thread: decoding answers, light chains' steps, checkpoints and pages | [Spill threads](spill-threads.md), as in e1c7bcb7 | The heir was current after 3.3 s, and readers were behind for 5.9. The old build took 13 to 22 s beside builds. The thread fell to 30 to 44%. |
| A tenant's streams got 100 MB/s, or 230,000 verdicts. The busiest tenant makes about 130,000, so its backlog took longer than the outage. | Open streams save up to 2 s of their share, and may then go twice as fast. | Counted, and not timed by itself. With the next row, 5.9 s became 3.4 and 6.4. |
| **The verdict group's leader,** at 88% of its one thread. A verdict costs it 0.4 us to save and 0.6 to be read, so it can do about 950,000 a second. | Pages are written with no branch on a varint's length, and a connection's second cache line is prefetched. | Encoding fell from 59 to 65 ns a verdict to 49 to 52. The prefetch was not timed. |

Spilling now begins after 250 ms of backlog and not 50, since one sweep of a busy server reaches 50, and spilling has cost a fifth more CPU. That is by reckoning.

**What stands in the way** is the leader: with 1.3 s of verdicts to make up at 400,000 a second, it ends at 3.1 s at best. Over half of its thread decodes pages, adds connections and encodes them again for readers.
We would send followers the stored pages, and keep the connections in the gateway. On 12 cores the cores are a limit too, since the undisturbed run takes 6.3.

## The untrue chain

It came again in two of the old build's three kills of that size beside builds, and **it is a chain that was only counted.** The heir could not catch up with the heaviest chain, and gave it up. The bench expects a verdict for each block and the true kind of each deed.

| In the first | Done | Told |
|---|---|---|
| Drops and changes, on the four links | 7 + 2, 2 + 2, 1 + 1, 6 + 1 | 9, 4, 2, 7, each as "drop or modify" |
| Injections | 3 | Those that the bench printed were sequels, which it does not add up |
| Packets with no verdict of their own | | 1.6 million, under `tap_blind` records |

So no drop was false or missed. The bench cuts its examples short, so we did not see every injection. With spill threads no chain was given up in a run that was 22 s behind. At a load of 130 seven were, and after a kill there two deeds were not accounted for. They were most likely sequels, which the bench now adds up ([N7300](bugs/N7300-starved-heir-leaves-deeds-untold.md)).

## The busy server

Its 245 busier chains take about 1,600 steps a second in `bench verifier`. A step touches about 40 KB that has left the cache, so we put it at 50 us, and the floor at 0.3 us a packet. The profile is flat, both there and live.

| Of `bench verifier --rate 300000` | Share |
|---|---|
| Counting the packets that the sieve leaves | 29% |
| Taking in answers | 21% |
| Recovering runs | 16% |
| The sieve | 14% |

Of the packets that it looked at, the sieve kept 6% as overtakers, and 8% had not left the chain. Those mostly straddle a round of polls.

| Tried | Result |
|---|---|
| Huge pages (`thp:always`) | 1,071 and 1,017 ns for 952 and 1,020. None on one chain either. |
| Prefetch a round's blocks, and keep the connection in the block | With a flow for each connection, 831, 938 and 776 ns for 787, 823 and 816. The misses were a quarter of an heir's samples, so we had expected a tenth. It is the commit "Prefetch a round's blocks", and the next takes it back. |
| Read varints with no branch | 26 to 28 ns a verdict for 24 to 25. The commit "Read a page's varints byte by byte again" takes it back. |
| Keep no overtakers while nothing older is inside | Not built. A firewall that blocks 1% always has an older packet inside above 250 packets/s, so only slow chains would gain. |
| Fewer, larger filters, for [N6050's cost](forks-and-filters.md#smaller-steps) in a kernel chain's second half minute | Not built. Doubling them would leave 5 look-ups for 14, but a name would stay up to 33 s longer, and excuse a replay meanwhile. |

Only fewer steps would halve it, and a step is put off only by spending a verdict's 2 s.

## Wrong guesses

- That the ledger's one batch for each chain held the heaviest back. It was the wait for the verifier's own thread.
- That one run which never caught up was a hang. We had played an older build's taps to a newer verifier.
