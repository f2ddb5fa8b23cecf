# Trying the last redesigns

A tester (a model) who wrote none of them tried that day's redesigns for half an hour, with tampering, a fault and new settings at once. The machine had no idle core.
No run gave a false `clean`, accused an honest hop or called stale data current. Late packets were counted twice ([N7450](bugs/N7450-late-packet-counted-twice-after-a-count.md), [N7451](bugs/N7451-very-late-packet-counted-twice.md)), and slewed clocks put healthy chains behind ([N7452](bugs/N7452-slewed-clock-puts-chains-behind.md)).

## The runs

In `UnevenShedding`, each tap sheds by itself, and each link drops, changes, injects or holds packets, some at several hops. The verifier counts, crashes or takes slow steps, and the key changes. Its rough form adds a firewall that blocks, taps that flap or are cut off, and a paused verifier.
In `AgesAmidFaults`, a verifier is cut off while replicas, the verifier or both stand still unawares, leaders change and the gateway restarts.

| Run | Code | Result |
|---|---|---|
| `UnevenShedding`, 4 seeds | b4e51c67 | All behind. The test's taps had stopped saying that they watch. |
| The same, mended, for 45 s on six cores | | Nothing, and stopped unfinished |
| 250 seeds | | 4 with N7450 |
| Both forms, for 100 s on six cores | With N7450's fix and parked entries | Nothing, and stopped unfinished |
| 200 seeds, and 400 rough ones | | 2 rough ones left deeds untold, in time of unknown contents. See below. |
| 50 more rough ones | With both fixes | Nothing |
| One packet that is 15 or 29 s late, 6 timings | With N7450's fix | 3 with N7451 |
| `AgesAmidFaults`, 450 seeds | b4e51c67, and later | Nothing. With the gateway's dating taken out, 10 of 20 fail. |
| 14 slews | b4e51c67 | N7452 |
| `simulate --seed 7450000 --seeds 60` | | Nothing |
| Real programs: `reloads_meet_faults.py --seed 745 --rounds 10 --plan tagger,,,,` | | Nothing. 205 of 3,496 deeds lay in gaps, and no packet was lost. |
| The same with `--seed 7451 --rounds 10 --filters` | | Nothing. 664 of 4,122 lay in gaps. |
| Real programs: `junk_on_one_link_hides_no_drop.py`, 4.3 million a second | | The exit alone shed, and all 200 drops were told. |

In the two rough seeds the test made a restarted verifier give up before it had heard a cut-off tap's clock, so it skipped the backlog. A verifier that falls behind does not give up while a tap is silent, and the test now waits too. Both seeds then pass. Whether a full share of memory can do it was not tried.

## Read, and not run

A tagger's successor waits on its data thread while the old process waits for its MACs ([N7150](bugs/N7150-rollout-sometimes-under-99.md)). So that tagger's inline chains stand for up to 0.5 s more at a reload. With many carriers there may be no moment without a MAC, and the wait then gains nothing.

Filters that grow (N6501) were not tried at a rate that makes them grow, and lapses before runs (N7100) only with shedding, not with stalls.

## Changed tests

| Change | As strict as before? |
|---|---|
| No tap follows another's shedding, 9af9ce3d | Yes. What was deleted tested the board and the orders. The loads and findings are the same, and the shared core's case demands more. |
| `Histories.SiftedAsIfBusy` with `caps.many = 0` | No check changed. Half of its seeds no longer play the default cap. |
| The folded harnesses, def352b1 and 703d760f; N7350's and N7351's | Yes. The list of cases is the same, and so are their assertions and waits. |
| The checker's sequels for held packets (N7400) | No, wider, within the manual: one sequel for each held packet. It allows that whenever the reader is behind at the end, and not only in a count. |
| Slips between the lab's stages (N7401) | No. It is now only for taps in the kernel. But the tagger's own hold and parking queues lie between two stages, so a packet that they keep for over 350 ms excuses a `drop`. Take any `late_in_transit` above 0 as a run to be traced. |
