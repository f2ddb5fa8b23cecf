# Packets that only some taps log

No tap follows another's cut any more ([N5250](bugs/N5250-junk-blinds-taps-before-its-link.md)), so a shed chain is usually logged at some points and not at others.
Each such packet cost a verifier about 20 us, where an honest one costs 1 or less. A developer (a model) made these runs on an EPYC VM whose other cores were full of compilers.

**The cost is mostly mended. The overload's targets are missed, and two of the three are worse than before N5250's fix.**

## The cause

`perf` showed the link above the blind tap. Nothing overtakes its packets, so each stayed for 3 s, and each of those 60 ticks looked at it five times. They also filled the core ([N7050](bugs/N7050-shed-tap-fills-the-core.md)), and held the chain's verdicts up by 3 s.

| Option | Outcome |
|---|---|
| Compare only the links whose both ends logged | Not built. A lapse may excuse no more than its count, so the link beside it must still be counted. |
| Charge a packet to the lapse as it enters | Not built. One that comes out after the lapse would have used up another's count, which accuses an honest link. |
| Keep only a digest for each | Not built. Copies with different envelopes would need rules of their own. |
| Count the chain once it is shed and 2 s behind | Run once, below. A count runs on the verifier's main thread, and took the neighbours' time. |
| **[Park them](../src/decide/README.md#beside-a-busy-taps-gap)** | Built. It changes no finding, which `Parking.*` checks against plain counting. |

## In the simulator

One chain of 60,000 packets/s with three functions, as in `ShedChain.*`. These are microseconds a packet of the whole simulation, taps included, and the worst lag once shedding has lasted. Each is one run.

| Taps that shed | Before | Parked | And charged at once |
|---|---|---|---|
| None | 1.8, 1.5 s | 1.7, 1.5 s | |
| The three witnesses | 20, 3.4 s | 2.6, 3.4 s | 2.7, 0.4 s |
| The middle one | 21, 3.4 s | 4.3, 3.4 s | 4.9, 0.4 s |
| All but the tagger | 17, 3.0 s | 1.5, 0.6 s | |
| All but the exit | 2.4, 0.4 s | 2.3, 0.4 s | 1.3, 0.4 s |

The last column ran under more load. **Such packets still cost up to three times an honest one.** The sieve takes only packets that pass every point, so the hops that do log count each by itself.

We first parked whenever a link held 100 packets. That took in slow chains, and `LongPauses.K57_*` showed the price: a function below does not tell parked packets apart by name in the shadow, so a stream of copies stays in doubt longer.

## On an overloaded server

`bench overload --rate 200000` on eight cores, with a share of 0.33 to 0.34, for 16 s (the first row for 20). Single runs, not in turns. The lab's jitter was 0.6 to 1.1 ms but in the last, and none had a wrong verdict.

| | Coverage | Neighbours | Recovery |
|---|---|---|---|
| The target | 40% | 99% | 3 s |
| [While taps joined](overloaded-server.md#one-cut), with a share of 0.40; not our runs | 10 to 36% | 99.5 to 100% | 2.8 to 10 s |
| No tap joins | 2.3% | 87% | 14.9 s |
| And parking | 2.1% | 77% | 14.5 s |
| And a shed chain steps whenever it has a question | 0.8% | 28% | 14.0 s |
| That, with one share of the side threads for a tenant's shed chains, and one order of shedding at all taps | 0.5% | 19% | 12.6 s |
| That, without the early steps, and counting shed chains at once | 0.2% | 8% | 11.2 s |
| Parking, one share, one order, early steps only for a backlog, and shed chains always on side threads | 3.1% | 86% | 13.5 s |
| And a cut leaves 45% of what the tap could log, not 75% | 3.8% | 99.8% | 12.1 s |
| **That without the one order, as it is now** | 2.7% | 99.9% | 12.3 s |
| The same again, with 3.1 ms of jitter; the neighbours' loss was `timing_noise` | 4.7% | 80% | 12.0 s |

The one order was committed and reverted ("Shed a tenant's chains in one order at every tap"). Five more runs had 4 to 27 ms of jitter or lost their core, and say nothing, but one showed [N7051](bugs/N7051-count-dates-drop-at-lapses-end.md).

We had guessed that cheap packets would bring the old figures back. They did not, and a quicker verifier first made things worse, most likely since it fetched more, which the taps pay for.

## The floor

At 100,000 packets/s the taps take about 0.23 of the core and the verifier 0.10. The exit is the cheapest tap, so it sheds last and least, and the rule says that it must log what it can.
Say that it logs all 200,000 for 0.06, and that its extra packets cost the verifier what honest ones do. The verifier then takes 0.2, and what is left watches 35,000 packets/s, or 17%.
If they cost nothing, the other taps and the verifier could watch 90,000, or 45%. These are estimates from the runs' CPU, which was not measured for each tap.

So on one shared core "no dearer than honest" is not enough: 40% needs such packets at about a quarter of that. In the run of 3.8% the core took 45% of the verifier's time, the kernel 19%, and no function of ours over 3.3%.
The verifier stayed behind, the taps went on cutting for its sake down to 20,000 packets/s, and the shed chains' backlog is the 12 s.

| Not tried | |
|---|---|
| Sift from one blind tap to the next, and charge a run's extra packets in one step | It could halve the cost. |
| Ask a tap whose neighbours are both blind only for its counts | No names cross, so it could reach that quarter. A packet that comes out after the lapse would need them after all. |

## Junk on the first link

`junk_on_one_link_hides_no_drop.py --first` has one function, so both of its drops are beside the witness. Each row is one run on four busy cores.

| Junk a second | Packets that taps did not log | Drops told, of 200 |
|---|---|---|
| 1 million | The witness 15 million, on both sides together | 39 |
| 5.6 million | The witness 133 million, and the exit 65 million | 0 |

The junk passes every later tap, so this is the witness's own trouble: the tagger lost nothing, and at 1 million nor did the exit. A drop at a tap that counts its packets only as an upper bound cannot be proven ([K34](bugs/K34-junk-buys-excuse.md)).
So "a flood of any size leaves every drop on the other links told" holds only for links whose taps keep up with it.
