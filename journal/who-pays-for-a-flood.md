# Who pays for a flood

Shedding went by the exit's packets, and the logs' room by chains. Neither is what costs, so junk hid drops (H901, H902), neighbours paid (H904, H906, H908), and a chain was shed for its own return (H907).
A developer (a model) made these runs, once each, on five cores of a machine whose load was about 100. They compare only roughly.

## Junk

A missing or extra packet that is matched and named took about 80 us in the simulator, most of it in each tick that it waits. A plain one takes under 2.

| Option | Outcome |
|---|---|
| Never shed a chain for junk | Not enough: it falls behind, and skips. It is a part of the fix. |
| Tell a surplus from the counts of runs and lapses | Not built. A lapse's count is an upper bound, and the proof would have to repeat the core's rules for gaps, instances and leases. |
| **Count in the core** | 150,000 packets took 1.5 s where they took 12, simulator included, with the same findings. |

An extra packet can only be half of a greater deed if some entry fits it. So one is kept for each such entry, and the rest are deeds by themselves. Junk that is sent in the tenant's own connection gains nothing by that.
A missing packet may still turn up, so counting one is like forgetting it: later extra ones are sequels.

We thought that this would mend H902 too. On the real programs it did, but with 32 MiB the simulator still told nothing: a second of junk went into the core while the tagger's run was being fetched.
We first limited every point to 16,384 packets ahead. That made a busy honest chain with distant taps late, so the limit is now on top of what the taggers sent.
We also put off every skip until its step had ended. A step may never end, so only a skip for memory waits.

## A chain that comes back

| Change, each on top of the last | H907's drops told, of 15 |
|---|---|
| Let it lose 5 s in the shadow | 0 at 300,000 packets/s. It lost 11 s there. |
| Sift in the shadow | 6 at 180,000. It lost 3.9 s, and was shed while it gained: a long backlog's lag is uneven by more than 150 ms. |
| A cut needs a loss of a quarter of the lag; old backlogs and past bursts cause none | 15 |

What the shadow still costs is mostly indexing the names that it recalls. The edge at which a chain's taps begin to shed is dear too, and its profile has no one cause.

## Whom to shed

| Change | H908's drops told, of 15 |
|---|---|
| Rank by time, and spare those under half of the busiest | 0. A tap had shed the flood before the verifier had timed it, and its backlog took the core. |
| Price such a chain by its packets; its backlog waits for watched chains | 14. Two flooding chains came back, and their 5 s of grace were the neighbour's loss. |
| Chains that are just back wait too, and shed ones count against their tenant for 5 s whenever the node falls behind | 15 |

Time alone would not do. Tenants get equal time, so under overload all seem to take the same. A chain's need is its time over the seconds of traffic that it gets through.

## A lasting overload

`chainwitness-lab bench overload`, on a quiet machine of 32 cores. These are all the runs. None had a wrong verdict or a lost packet. The first and last rows ran in turns on one machine.

| | Neighbours' timely coverage | All packets' | Recovery |
|---|---|---|---|
| Before these changes | 92.8, 93.3, 94.2% | 12.0, 13.4, 10.1% | 5.0, 4.1, 4.6 s |
| With them | 63.9, 42.8, 90.1% | 3.8, 3.8, 19.4% | 8.2, 8.1, 5.2 s |
| Patient only while nothing is shed; a tenant with few packets is spared | 94.2, 67.9, 84.1% | 8.5, 2.8, 7.0% | 8.0, 5.6, 5.3 s |

**The neighbours' 99% is missed, and this case is worse than before.** We had thought that patience cost only the chain that got it. But here taps and verifier share a core, and the neighbours' MACs may be on a chain that lags.
In every run the neighbours had 6,000 to 16,000 packets in `tap_overflow`, and lost a third or more of the flood's first second. Why two runs of the last row lost more was not traced.
The next things to try alone are without the wait of chains that are just back, and without a tap's counting of a shed chain's old records.

### Traced

Both guesses were left untried. A developer (a model) printed each look of the shedders, and the neighbours' verdicts by the half second, and found three other causes.
Growing a ring [froze the core](bugs/N2922-growing-ring-stalls-server.md). The flooding tenant's chains could carry the neighbours' MACs. And [its many chains filled the ring](bugs/N2920-many-chains-fill-the-ring.md).

These ran in turns on a quiet machine of 32 cores. None had a wrong verdict, a lost packet or one without a verdict.

| | Neighbours' timely coverage | All packets' | Recovery |
|---|---|---|---|
| Before | 94.2, 78.7, 96.8% | 18.9, 5.8, 11.9% | 5.4, 6.4, 5.2 s |
| The first two causes mended | 80.2, 86.0, 100% | 7.1, 18.5, 21.8% | 12.1, 8.1, 4.7 s |

That is no gain in all. The neighbours' packets whose MACs failed fell from 27,847 to 391, but those in `tap_overflow` rose from 8,007 to 32,799. That led us to the third cause, **whose fix has not been measured there**.
The bench sizes its core by a trial, which the ring's growth may have made dearer, so the rows may not be equally overloaded.

On five cores of a busy machine the lab's own jitter was up to 6 ms. The neighbours had 86, 2 and 0% there before N2922 was mended, and 63 and 94% after. A run at three times the load had 8%, nearly all for `timing_noise`.

For the carrier, we rejected waiting until a tenant is shed, since the first cut would still take the others' MACs with it.

## A usual rate

Two faults were left: a cut went past the flood to a steady neighbour (H908), and a chain that takes most of a core was shed for its own shadow (H907). A developer (a model) tried these on the shedder's models.

| Option | Outcome |
|---|---|
| Cut one tenant after another, and let only the busiest pay for the slack | The neighbour was spared beside one flooding chain, but not beside ten. With many equal tenants nobody would pay for the slack, so the backlog would stay. |
| Spare a steady tenant beside any that has risen | Both passed. A reviewer (a model) saw that a flood which came slowly would then have a smaller tenant shed in its place. |
| **Spare it only if the busiest has risen** | All three passed. A slow flood is cut as before. |
| Let every chain lose more in a shadow | Not run. A flood that goes on would come back to a backlog that only a skip ends. |
| **15 s, at up to 1.25 times its usual rate** | The chain at 60% of a core stays watched, and a lasting flood's backlog stays under 8 s. |
| No limit at that rate | Tried for [N3202](bugs/N3202-full-ring-stalls-verifier.md), and did not help. |

The usual rate is a mean over 2 s, taken only once the node has kept up with nothing shed for 5 s. Otherwise a flood would become usual in the turns that it is watched.
