# Trying forks, counts and handoffs with everything at once

Earlier designs broke where tampering, a fault and a change of settings met. A developer (a model) who wrote none of the new ones tried them so, in simulated time.

## What was tried

The numbers of stories are rough where a sweep was stopped by the clock.

| Design | Stories | Outcome |
|---|---|---|
| [Forks on the fast path](forks-and-filters.md) | `BusyForks.*`: 2,500 to 20,000 packets/s, selectors, mirrors, proxies, routed links, a way back and two instances. All four deeds, with new verifiers and new keys or delays. 282 with no tap's fault, 197 with a dead tap, and 87 with a count. | Nothing wrong. With no tap's fault nothing was hidden. `perf` showed `find_split` at work in the four that it watched. |
| [A count through changes](counting-through-changes.md) | `AllAtOnce.ACount*`: a firewall that may translate and lets packets go late, with copies, two quick keys, a deaf tap, permissions, misses, kills and backlogs. Over 1,000. | No accusation, and no harmed block vouched for. 369 also demanded every deed, wherever no tap had a fault. |
| The path's model in a checkpoint | 100 in which a link undoes the holds once the model is learnt, amid crashes and new keys | No later block was clean. |
| A function's own packets | 100 with bursts of crashes, tampering and new keys, and 150 around counts | Exact, and with a count never too many. |
| [Full filters](bugs/N6050-sieve-passes-a-twin-in-a-filter.md) | A kernel firewall forges, at 200,000, 650,000 and 900,000 packets/s | **At 900,000, 4 of 200 were told:** [N6500](bugs/N6500-filters-stay-full.md). |
| Taps that shed together | Read, and played in the shedder's model | **Junk can still hide a drop:** [N5250](bugs/N5250-junk-blinds-taps-before-its-link.md) is open again. |
| `simulate --fresh`, on 81248cbb | 1,500 seeds, and an earlier sweep that was stopped uncounted | Three failed. One is the checker's [N6502](bugs/N6502-checker-ignores-unknown-dates.md). By their logs 4088684013001201 is [N5201](bugs/N5201-checker-lacks-the-lone-clock.md), and 105681847002445 a needless doubt as in [N1802](bugs/N1802-needless-doubt-in-a-sweep.md). Those two were not traced. |

## Wrong guesses

- Injections seemed to vanish at a count's start. They were told as sequels of other links' drops, as a count may, and the rig credits only a sequel that names its connection. A counted story now has one kind of deed.
- Five more stories hid deeds. Each gave the chain up within 120 ms of a verifier's start, before it had heard its taps' clocks, and so the backlog was skipped and recorded as unknown. The stories now wait. We did not find a real trigger that comes so early, nor prove that none can.
- We expected the filters to fail from 575,000 packets/s. At 650,000 they did not, or soon recovered.

## What was not tried

- A selector that changes under load, a slow selective function, and any deed but a drop inside a long flow of a chain that forks.
- `normalize` with misses, a NAT with several legs or instances, and several taggers with a function's own packets.
- An altered block together with undone timing, a link that replays an earlier round's timing, and a guest's MAC across a handoff.
- Anything on the real programs.
