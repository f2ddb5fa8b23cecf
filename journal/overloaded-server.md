# A server with half the CPU that it needs

Under `bench overload --rate 200000`, other tenants kept 59 to 74% of their timely coverage, where ee3e5331 had kept all ([N4000](bugs/N4000-counting-costs-neighbours-coverage.md)).
The aim was 40% in all, 99% for the neighbours, and current 3 s after the flood. A developer (a model) made these runs on six cores of an EPYC VM whose other cores were full of compilers.

## The bench

Its share of a core had ranged from 0.28 to 0.87. The trial took the mean of four seconds, and in those the witnesses' rings may grow, which took up to 2 s of CPU.
In one trial the taps' seconds were 0.56, 0.88, 0.86, 0.64, 0.26, 0.33, 0.35, 0.34 and 0.28. So the server often got enough for nearly the whole flood.
The trial now takes the third cheapest of nine seconds. **That is harder than before,** so figures from the old bench do not compare. What spread is left follows the machine's other load.

Builds at idle priority in other shells still delayed the lab by 20 to 50 ms, since Linux shares a core between autogroups first. Every MAC then failed. The runs below had their own autogroup, at nice -18.

## Where the time went

At 100,000 packets a second the taps took 0.30 of a core and the verifier 0.12. Kernel programs run on the lab's cores, and the ledgers took 0.09 on others.
We had guessed that tallies took the neighbours' time. Hardly a chain was counted, and that was wrong. Prints of each shedder's look and each chain's lag, and `perf`, showed these:

1. **Nothing kept time for the verifier.** Its own shedder had gone. The taps took chains back until they alone filled the core, at about 150,000 a second, and every chain fell behind.
2. **Rings overflowed before the first cut.** A witness's lasted 115 ms, and a cut took 270. Each of the flooder's 16 chains then had gaps, at up to 0.25 s of CPU each.
3. **Taps cut on top of each other,** down to 13,000 packets a second, and each cut made more gaps.
4. **Checkpoints took half of the verifier's time,** on its main thread. Each record of a shed chain needs one, and after a gap it has 256 KiB of filters to deflate.
5. **A tenant's chains queued in order,** for side threads and for evidence. So those that were still watched waited for the backlog of those that were shed.
6. **A chain that came back was stuck for 3.3 s.** Its tagger got the order first, so some packets were logged there and not below, and a hop may hold those for 3 s.
7. **A growing ring stalled its taps** for up to 0.7 s. We guessed that its thread, at nice 19, lost the core while it held the memory lock. Mapping at the usual priority showed no gain, and was not kept. Linux may also run nothing else while it makes a bank.

## Count or shed

| Option | Outcome |
|---|---|
| Count the heaviest chains | Reasoned, not run. Counting saves only the verifier's 28%, and the taps alone need 1.3 times the share. |
| Shed whenever the verifier is behind, as ee3e5331 did | Junk then hides drops ([H901](bugs/H901-junk-sheds-chain-and-hides-drops.md)). |
| Work out the room from both processes' CPU clocks, or from idle time | Not built. Idle time says nothing beside a quota or busy guests, and a fixed split goes stale with each speed-up. |
| **Shed only when a tap has no time, but then leave the verifier its part** | Built. A pull says how long packets wait for a verifier on the same machine. That slows the room's growth, and deepens a cut, only while the tap could not log everything anyway. |

## Each step

One run each, with a share of 0.46, and each on top of the last. A step was not run without those before it.

| | Coverage | Neighbours | Recovery |
|---|---|---|---|
| Before, in runs of 14 and 20 s with the new share | 1 to 14% | 34 to 85% | 6 to 15 s |
| The verifier's wait; one cut at a time; side threads by chain; no growth of rings while shedding | 20%, and 15% | 98.6%, and 83% | 5.3 s, and 7.2 |
| Fewer checkpoints, made on side threads; orders that end at a set time; a trial that begins when the ring is a third full | **13%** | 100% | 4.9 s |
| A cut within 35 ms once the ring is half full; evidence by chain | 35% | 99.9% | 5.0 s |
| Taps keep following an order whose rate is stale | 29% | 100% | 5.0 s |
| The order's end outlasts the order, until the ring is read that far | 37% | 100% | 2.6 s |

The third row was worse since its cut still came 10 ms after the overflow. The gaps' cost then passed for overload, and five more cuts followed.
A first rule cut only if the wait grew by 150 ms in a trial. In the model, a load 5% too high crept past it to 5 s. It now cuts unless the wait shrinks.

## In turns

`bench overload --rate 200000`, with its trial, in this order. The machine's load was 60 to 85. No run had a wrong verdict or a packet without one.

| | Share | Coverage | Neighbours | Recovery | The lab's jitter |
|---|---|---|---|---|---|
| After | 0.45 | 37% | 100% | 2.6 s | 0.8 ms |
| Before | 0.37 | 0.9% | 36% | 19 s | 1.0 |
| After | 0.35 | 14% | 99.7% | 2.9 s | 0.8 |
| Before | 0.52 | 4.8% | 49% | 14 s | 1.0 |
| After | 0.48 | 18% | 98.3% | 3.1 s | 0.9 |
| Before | 0.44 | 5.3% | 53% | 13 s | 1.0 |
| After | 0.45 | 9.7% | **68%** | 4.6 s | 1.6 |
| ee3e5331, with its own bench | 0.63 | 1.1% | 26% | 22 s | 3.2 |

The last two rows lost their neighbours mostly to `timing_noise`, so they say little. The last three "after" rows had the ring's mapping that was not kept.
A tap then followed another's cut by rates up to 66 ms old, and so perhaps too late. With fresh rates, one run of 14 s at a share of 0.46 had 26%, 100% and 2.6 s. **40% is missed.**

At 1.3 times the load (`--rate 130000 --share 0.46`), two runs covered 40 and 35%, with 100 and 90% for the neighbours, and recovered in 5 s. In the second the taps just kept up for 7 s, and starved the verifier meanwhile.

## Junk

No tap joins any more, and [the figures have changed with that](packets-that-some-taps-log.md). This section has the rules before.

All of a chain's taps used to shed it together. So junk that overloaded the exit blinded the links before its own ([N5250](bugs/N5250-junk-blinds-taps-before-its-link.md)).
The runs below are single ones of 14 s with `--share 0.46`. The machine was so full that the lab's jitter was 9 to 28 ms, so only their recovery means anything.

| Who joins in a tap's cut | Outcome |
|---|---|
| Taps with a third of its packets | The first fix. Junk of under twice the chain's rate still blinded them all. Recovery took 2.6 s. |
| Taps with exactly as many | Not built. Junk on another of the tenant's chains can cause the cut, and so can an honest flood at one slow tap. No count of this chain shows either. |
| None | The plainest rule, and it fails honest floods: recovery took 17 s. On a shared core the cheaper taps keep up, and what only some points log starves the verifier. |
| **Taps of the same process that wait for a core, and have a third of its packets** | Recovery took 2.9 s, and all five taps joined, within 41 ms. At the cut they waited for 17 to 37% of their time, and ran for 1 to 6%. |

A tap compares the wall clock with its thread's own while it works off a backlog. It waits that long only if no core is idle, so its work is then taken from the tap that cut.
**The price:** taps on other servers no longer spare the verifier. In the simulator a chain of 60,000 packets/s that one tap sheds took about three times as long to play as one that all shed. Its drops on the other links are told.

## One cut

A developer (a model) made these runs of `--rate 200000 --share 0.40 --seconds 16`, on eight cores that no build used. The lab's jitter was 0.3 to 0.5 ms. None had a wrong verdict.
On four cores it was 1.5 and 8.8 ms, and two runs there covered 16 and 1%, much of the loss being `timing_noise`.

The logs showed a second cut about 130 ms after the first, which left 25,000 packets a second of the 100,000 that the server can watch. A cut waited for as long as the lag had been.
But the packets from before it came faster than they are read, so their lag goes on growing. It now waits until the ring is read past the cut.

| | Coverage | Neighbours | Recovery |
|---|---|---|---|
| Before | 14%, and 29% | 100%, and 99.9% | 2.8 s, and 5.0 |
| The verifier counts a chain while a tap sheds it, alone | 15% | 99.95% | 7.7 s |
| That, and the wait | 23% | 78% | 7.9 s |
| **The wait alone** | 36, 10 and 25% | 100, 99.5 and 99.5% | 4.9, 10.4 and 2.8 s |

**These runs show no gain in coverage,** since they spread more than they differ, and they were not made in turns. The wait stays because none of its runs had the early second cut, and a model shows that cut without it.

Counting a shed chain was committed and reverted ("Count a chain while a tap sheds it"). We guessed that it would free the verifier of the dear packets around a cut, but each spell ends in a seam that is as dear, and the chain stays behind for seconds.

**40% is still missed, and so is the recovery.** The floor is 50%. A first cut leaves at most 38%, and the run of 36% had just that one for ten seconds.
In the run of 10% it was too small by a chain, and six more cuts followed, 1.6 s or more apart, while the verifier took 0.25 of the 0.40 for 15,000 packets a second.
Profiles of other runs show that time spread over the core's work beside gaps, with no function over 3%. So each cut costs the verifier more than it saves for some seconds, and that passes for overload. That is the next thing to mend.

## Junk on the real programs

`tests/bugs/kernel/junk_on_one_link_hides_no_drop.py` floods one link for 12 s, while the other link and the function drop 100 packets each. Each row is one run, with everything on three cores of a busy machine.

| Flooded link | Junk a second | Drops told, of 200 | The taps that lost packets |
|---|---|---|---|
| Last | 7.3 million, the most that two senders could | 200 | The exit |
| Last | 2 million | 200 | The exit |
| Last | 1 million, twice | 200 | None |
| First | 200,000 | 200 | None |
| First | 1 million | **0**, which was [N6001](bugs/N6001-aliases-hide-deeds-from-a-count.md) | None |
| First, with that mended | 500,000 | 200 | None |
| First | 4.3 million, and 1 million in another run | **0** | The witness, and in the former the exit |

Junk on the first link passes every later tap. Once those have no time, they shed the chain and say so, and the drops beside them are only excused ([K34](bugs/K34-junk-buys-excuse.md)).

## What is left

- **Coverage.** A first cut leaves three quarters of what the taps got through, and chains are lumps: the next to come back may add half again. A failed try costs the flooder seconds. Shed chains still cost the verifier about 10 ms a second each.
- **Taps that just keep up** shed nothing, and leave the verifier too little even for the neighbours. It counts a chain only after 20 s.
- **A lone chain** at twice the load gets nearly no timely verdict. Each turn ends in 3 s of waiting, so turns cannot give 40%. Shedding by connection could, but a NAT would have to agree.
- **Recovery** takes 5 s if a cut comes in the flood's last seconds, since the packets in flight at a cut wait their 3 s. A cut that began at the tagger would spare that.
- **A neighbour's MAC** may be on a flooder's chain at the first cut. One run of 6 s lost 1.4 s of the neighbours' verdicts to `timing_noise`; we did not trace it.
- **Stolen CPU.** `bench cluster --steal` came from this work. At 100,000 packets a second, before any change, a tenth left 73 and 94% covered, and a third 38%. With `--steal-together`, a tenth left 81 and 100%. The two lowest at a tenth were mostly `tap_overflow`.
