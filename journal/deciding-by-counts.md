# Deciding by counts

The verifier used to guess which packet had become which, and then to patch the guess. A rebuild and four passes of fixes left about forty
wrong answers open with that one cause ([deciding-by-rules.md](deciding-by-rules.md), [review-of-deciding.md](review-of-deciding.md)). `src/decide`
replaces it. [docs/internals/deciding.md](../docs/internals/deciding.md) has the rules, and this page why they are so.

The design came from a prototype of 1,000 lines and its review, both by models. Figures marked (P) are theirs, and not our runs. Ours are from a machine
that eight builds were loading, so times are good to about a third.

## Why it is safe

- **Vouching.** At a cut as many copies have left as can have entered. If one was lost, the hop added another. Induction from the exit covers the chain.
- **Accusing.** Limits never fall along a class, so giving each exit the oldest entry is a largest matching. Gaps are used to the hop's best advantage.
  What is left over is left over in every history.
- **Counting.** A deed leaves at most one missing and one extra half, so there were at least as many deeds as halves less the pairs of a largest matching.
  This assumes that an altered packet keeps its connection ([K47](bugs/K47-kinds-blur.md)).

## What we changed from the prototype

### No sieve, and a class ends at its cut

The prototype kept each class until its limit, and so needed a second mechanism, a sieve that took plain packets out 300 ms ahead of the core. A link could
defeat it with 400 ms of delay. The review proposed a wait that follows the delay, but the core runs that far behind, so a function of 1 s would have made
every blocked packet late (G34). The sieve would also have had to learn instances and routes. We let go of a class at its cut instead.

| Eight points, a firewall that blocks 1%, runs of 240 ms | ns a packet | Memory | Saved |
|---|---|---|---|
| Prototype with its sieve (P) | 190 to 580 | | 30 to 240 kB, unpacked |
| Prototype without (P) | 1,000 to 3,000 | 186 MB at 300,000/s | |
| 625 packets/s | 1,600 | 1.2 MB | 5 kB |
| 4,200/s | 1,400 | 5 MB | 23 kB |
| 300,000/s | 1,200 | 91 MB | 80 kB |
| 50,000/s | 1,400 | 23 MB | 40 kB |
| 50,000/s, a link of 400 ms; of 2.5 s | 2,900; 7,800 | 37; 118 MB | 0.4; 2.5 MB |
| 50,000/s into a black hole | 14,000 | 170 MB | 4.5 MB |

It has a price. A plain packet costs about three times what it did with the sieve, and the profile is flat. And we guessed wrongly that the saved state would be
small. A run's bounds reach past the pull, so one whole run is inside every hop at any checkpoint: 20 kB at 625 packets/s, and 5 kB once deflated.
A sieve for whole runs, in front of an unchanged core, would cure both, at one more pull of delay for blocked packets. That is the first thing to try for speed.

Ending a class at its cut had one trap, which only the oracle found, in 18 of 100,000 logs. A repeated packet counted as a new overtaker each time.

### Fates come in no order

In order, one packet in a paused instance would hold up all others for 3 s. The core lists only doubts, and answers `is_decided`.

### A hop is all that leads to one point

Instances and selectors then need one mechanism: a link has several sources at each end. A tap need only know where a packet goes next, and not where it came from,
which it could not know behind a NAT. Overtaking counts for a pair of sources. A packet that is missing may have been bound for any instance, so all must have
overtaken it, and beside an idle standby a drop takes 3 s. Going by the connection's last instance would be quicker, and would accuse a failover.

### The shadow

| Rule | Lost to a blind time of 0.5 s |
|---|---|
| 3 s, always | 3.5 s, by the rule |
| Ends after n + 3 later packets | 3.5 s, since a restart has no n |
| And vouching resumes after 16 in a row: exact times | 1.04 s |
| The same, with only the bounds of runs | 1.5 to 1.7 s |

So recovering fetches the runs just after such a gap. No proof can end an uncounted shadow: a slow link full of first tries, all unlogged, looks like a quick one
that passes their retries. We first thought of trusting the row for accusations too. The planted bug that does so accuses just that story. Now only vouching rests on it,
and its worst outcome is one that the rules allow anyway, an identical copy in a packet's place. Each packet that comes out in a shadow is recalled by name, which keeps accusations exact.
A row of n + 3 for small n, without the other conditions, failed the oracle in 3 of 500,000 logs.

An exit gap no longer doubts what was seen to come out. A cut is as sound there as anywhere, and a dead instance would otherwise blind the others.

### Floods

The prototype merged halves past 512 into ones that fit anything, which hid forgeries among losses (P). We index the halves and give each search a budget of work.
One that runs out, or meets a forgotten half, makes a sequel. That hid 3,000 real drops among 112,000 counted ones in the product's own test, since a half that a gap may
explain is not shown. `Budgets` now proves the excess with plain sums.

### Smaller things that measurement showed

- A run's bounds overlap the next by the clock's error, so "later" skipped a run, and some blocked packets took over 1.2 s. Within a tick of overlap the log's order now counts.
- A block in a lasting bypass waited 600 ms for its last packet, and was told after up to 2.08 s. Only the first packet waits now: 0.75 to 1.65 s in 96 simulated runs.
- Calling a reroute unsure when two hops held its bytes made most unsure, since coarse bounds put a packet in two hops at once.

## Tests

The generator shares only types with the core. It plays copies, lookalikes, slow hops, lanes, every deed and eight troubles, and in half of its histories instances that come
and go, selectors, a mirror and routed links. It checks deadlines too, which the prototype's did not.

| Fresh histories | Failures | Then |
|---|---|---|
| 2 million | 23 | The causes in the core were mended, one a finding without a deed behind two blind instances. Three failures were the checks' own. |
| 2 million more | 1 | A led-round packet was told 0.2 s late among 25 deeds. The check now allows it the wait for other strangers that it allowed the rest. |
| 1.2 million more, after further changes | 5 | Two were that wait, one [N1201](bugs/N1201-idle-time-skipped-a-join.md), and two [N1200](bugs/N1200-held-copy-in-a-stream-told-twice.md), which is open. |
| 200,000 more, on the last code | 1 | A finding was sure of the wrong lookalike, after a function with `may_send` had added one. The logs cannot show that, and the check now allows it. |

The second and third runs had 1.5 million with no deed and no finding, 6.8 million deeds, and 19.7 million harmed packets, of which none was vouched for but as the manual lists:
0.21% as a spare copy had taken their place, which a maximum flow confirmed, 0.1% as they counted as blocked, and 4 for a twin that passed a blind instance.
In 88 histories three added copies overtook a slow hop's packets, which gave more findings than deeds.

The oracle's last 1.6 million logs had no accusation that an honest history fits, and no false vouch. One had a finding too many, as an overdue copy passed for a later one that overtakes.
We widened the oracle twice to the rule that overtaking goes by bytes. Of exact logs that no honest history fits, 1.9% get no finding. We did not trace those. Many of its times are a nanosecond past a limit, where the core allows a tick more.
60,000 damaged saved states ran clean under ASan and UBSan.

All 43 bugs that `tests/decide/mutants.py` plants are caught.

The library has 4,000 lines, where we aimed at 2,000. Roughly a fifth is the saved format with its checks, and over a quarter the matching and naming of findings.
