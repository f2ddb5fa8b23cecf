# A run that adds up is a slice

A model studied the verifier's cost at ee3e5331 and wrote a trial patch. Another model reviewed it, mended it and measured it again. Figures marked *study* are the first one's.

## The problem

A verifier fell behind 500,000 flows ([N1812](bugs/N1812-one-verifier-falls-behind-500000-flows.md)), and behind one blind tap at 10,000 packets/s ([N3202](bugs/N3202-full-ring-stalls-verifier.md)).
A plain packet became eight sightings of 96 bytes, copied again and again. Copying, comparing and page faults were two thirds of 1.1 to 2 us. A loop of only the needed sums and look-ups takes 11 to 14 ns, and the floor with blocks and checkpoints was put at 70 ns (*study*).

## The design

The counting rules stay as they are. The exit's packets lie in a `Slab`, and a run that adds up is a `Slice` of it, checked by prefix sums. The core gets it as `Briefs`: a pointer, a count and bounds.
The sieve follows bands of packets. Where two points have the same pointer it compares nothing. Only the packets that must be counted become sightings.

Each row switches one step off and leaves the rest on. They are `bench verifier` in ns a packet, three alternating runs on one core of a busy shared machine. Coverage and findings were the same on both sides of each row.

| Step | Load | Without | With |
|---|---|---|---|
| Briefs in the core | `--chains 1 --rate 300000` | 959, 1,008, 1,057 | 254, 286, 277 |
| Slices | The same | 446, 534, 487 | The same |
| A lag of up to 120 ms | The same | 324, 387, 359 | The same |
| Those three | The same | 1,203, 1,204, 1,170 | The same |
| A gap pays at once | `--rate 10000 --blind 4 --trouble-for 4` | 33,117, 34,064, 31,639 | 9,936, 11,057, 10,112 |
| One filter for a long shadow | `--rate 200000 --blind 31 --trouble-for 1` | 1,745, 1,670, 1,651 | 654, 660, 598 |
| Fetches for copies every 400 ms | `--rate 20000 --repeats 0.01` | 2,213, 2,189, 1,898 | 1,310, 1,222, 1,129 |
| All, against ee3e5331 | The reference mix at 300,000 | 2,667, 2,677, 2,370 | 1,675, 1,589, 1,558 |

With `--nat` one chain takes 421, 438 and 400 ns. It had no sieve before, and took 2,060 to 2,382 (*study*).
Two steps do not show in this bench. A replay that reaches back one run further at each point asked 70 questions in place of 4,900, and side threads that start their own jobs halved the slowest verdict (both *study*).

**The targets of 150 and 300 ns are missed.** Quiet chains gain least: their state is cold, and packets that straddle a pull are counted.

## What the review changed

| In the trial | Why it was wrong | Now |
|---|---|---|
| Packets sifted beside any gap were doubted as a range of places. | A tap that only refused packets casts no shadow, and counting vouches for what it passed. | Each gets the plain `Doubt` that its hop would give. Any other is counted. |
| The shared filter was not saved. | A move within 6 s of a long gap excused every extra packet. | It is saved once, and shrinks to fit like the others. |
| Hops consulted it for 3 s after the shadow, and it held the counted packets too. | Replays were excused that a list would have told, and no packet could prove that it had overtaken. | It has only sifted packets. A hop leaves it when they are overdue, about 0.8 s after the shadow. |
| It had only the names of the first hop in the shadow. | A function that rewrites may know a packet by its family, and would have accused its twin. | Names are added again wherever they may differ. |
| It was used during a key's overlap. | A filter cannot be renamed, so the overlap's end would have excused everything. | Hops use their own lists then. |
| `has_family` was not saved. | Sightings ahead of the present now reach functions that rewrite. | It is. |
| The pool got up to 64 turns a thread. | At one tenant's limit idle threads used them up, and jobs waited for the main thread again. | A thread that ends a job gives the next turn. |

These came from reading. The first six have tests, which [a third model](test-reviews-slices.md) mended or added.

Two bugs were older than the trial, which only moved the timing. Its one failing test was [N4100](bugs/N4100-wide-bounds-lose-a-name.md).
It also found that leaving out the fetch after a gap accused falsely, and concluded that the fetch is needed for more than speed. With no such fetch 1 of 2,500 stories did accuse, and the cause was [N4101](bugs/N4101-unadmitted-gap-ends-too-soon.md).
With that mended none of 3,000 others did. We did not have the trial's own seed.

**What assumed one tick.** A saved core now holds sightings up to `kLookAhead` past its present. Three places need that: `kSavedAhead`, and the two gaps that cover a saved core's last packets.
`Grants` does not. No log is reached past the next change of rules, the core does not lag once it waits there, and a change that is heard too late meets only packets that a core with no lag had decided already.

## What was left out

- **Sifting across a blind tap** took 7.7 us to 1.2 (*study*), but accused falsely twice while it was written, by spending counts out of order. So a blind tap still costs 10 us a packet.
- Chains with selectors or a way back still get a sighting for each packet. A route for each packet would be easy to add to `Briefs`, but their bands are short, and no bench times them.
- Junk is not sifted, and costs 2.9 us a packet (*study*).

## How it is checked

The sieve asserts that each sifted packet left every hop that it entered exactly once. `Recovery.TellsTheCoreTheSameInBriefAsInFull`, `Untie.*` and `Sieve.*` hold the fast paths to the plain ones.

- `Histories.SiftedAsIfBusy` held on 60,000 more seeds, and `simulate` on 1,050.
- On 12,000 more seeds a finding differed from counting's in 4, and in 5 or 6 when it also sifted in shadows. The next section traces them.
- In a shadow a stranger stops the vouching only from the next sifting on. That was so in long shadows, and now is in short ones. It lies within rule 5's stated limit.
- The trial patches together once gave one wrong verdict on a busy server, whose kind was not kept. **It was not reproduced:** 25 runs of `bench cluster --attach kernel --servers 1 --rate 150000` on four shared cores had none.

## What a third model found

**Where the sieve differed from counting.** We printed each hop's limits in each tick on both sides, and compared them. The nine differences, ten in our run, were in six histories. Two more came up in 24,000 seeds.

| Seeds | Cause | Wrong? |
|---|---|---|
| 2255, 3053, 5921, 7185, 12785 | Copies took the overtakers' places. | Yes: [N4750](bugs/N4750-copies-take-an-overtakers-place.md). In 5921 a drop went untold. |
| 9479, 17967 | A shadow's row of 16 is made of counted packets, so it ended later. That doubted the packet before its finding could name it. | No. The finding is the same, and the packet is doubted. We traced 9479; 17967 has the same form. |
| 17469 | A link held a packet and sent a copy in its place at once. Counting doubted it only because an unrelated stranger had just renewed a shadow. | No. No log shows such a swap. |

With N4750 mended, 24,000 seeds had no other difference in a finding, in shadows or out of them.

**Tampering, a fault and a change at once,** in simulated time and at rates that take the shared filter. To see whether a failure came with the sieve, we ran its seed again with the sieve off. We did not run them on ee3e5331.

| Stories | What held |
|---|---|
| 211 of `BusyTroubles`: 9,000 to 20,000 packets/s with all kinds of deed, copies and a NAT; a tap dies, pauses or misses packets; up to four crashes; a new key | No false `clean`, and no false finding. |
| 258 of the stock firewall at 11,000 packets/s, with lookalikes and each set of permissions; one deed or none; a tap dies; up to three crashes; a new key or new permissions | No harmed block was vouched for. No false finding without `normalize`. With it there were some, also with the sieve off: [N4751](bugs/N4751-busy-normalizer-that-rejects-is-accused.md) is open. |

The audit objected to four of the 211:

- In 33 a flow's first block was mixed, and the audit took it for the pool's. The verdicts were there.
- In 49 three injections read `tap_blind`, also with the sieve off. A tap had paused for 2.9 s in a key's overlap, and the verifier crashed. It looks like a start with no saved core, which we did not confirm.
- In 214 and 257 three blocks with honest copies read `identical_copies`, and not with the sieve off. We think that a checkpoint's filter recalled their twins for its full 3 s.

**From reading.** A list excuses one replay of a packet that passed in a shadow, and the shared filter any number, for about 0.8 s after it. Each reads `unverifiable`.

**N4750's cost** did not show: `--chains 1 --rate 300000` took 316, 294 and 267 ns before, and 290, 268 and 310 after, on a loaded machine.
One of 20 seeds of `simulate` (777013) read `identical_copies` for a packet of which no copy was harmed. It did so before that mend too, and we did not trace it.

## On an idle machine

Three alternating runs of ee3e5331 and db3fbd5a, on 32 EPYC cores. The later one has every fix of that day, and not only slices.

| | ee3e5331 | db3fbd5a |
|---|---|---|
| Typical: thousands covered a core | 27.8, 26.3, 24.6 | 27.7, 26.9, 25.0 |
| Busy: the same | 98, 88, 76 | 100, 102, 93 |
| Its timely coverage, % | 99.8, 96.9, 95.7 | 98.7, 99.9, 99.5 |
| 500,000 flows: slowest verdict, s | 9.3, 8.5, 10.4 | 1.9, 2.1, 2.0 |
| Killed: behind, s | 12.5, 12.0, 14.5 | 9.5, 12.2, 9.6 |
| Killed: changed verdicts | 10, 33, 22 | 0, 0, 0 |

So slices cure the lateness, and hardly move what a server of many quiet chains costs. Three later runs at a2b165a1, on another such machine, gave 3.5, 2.0 and 3.0 s for the slowest verdict. We do not know whether the machine or the commits between made that worse.
