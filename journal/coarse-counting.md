# Counting a chain that the verifier cannot keep up with

A verifier that fell behind skipped its backlog, or had the taps shed the chain. Either way no drop of that time was told, so a link could hide drops behind junk
([H901](bugs/H901-junk-sheds-chain-and-hides-drops.md)). Each skip or shed was also a gap, whose shadow is the dearest time to decide, so one led to the next
([H907](bugs/H907-one-burst-sheds-chain-for-good.md), [N3300](bugs/N3300-skip-for-memory-causes-the-next.md)). [Earlier mends](who-pays-for-a-flood.md) each moved the limit.
What is left at any limit must still be told. [counting.md](../src/verify/counting.md) has the design. A model wrote and tested it.

## Options

| Option | Outcome |
|---|---|
| Compare the runs' counts by time | A packet may be inside for 3 s, so this proves no drop smaller than 3 s of traffic. Kept, for floods, black holes and idle lanes. |
| Every tap ends a run at each digest that is a multiple of 256, and the verifier compares a link's totals there | A study's prototype, not our runs: 0.3 ns a packet, and 15 of 15 drops on a link that keeps order. It told none on a link that reorders by 1 ms, and 60 of 150 beside copies. It needs each run's copies counted, so every tap would always keep a set of digests, and send twice the runs. A slow chain beside a flood has a marker every few seconds. |
| Buckets of digests, cut by time | Reasoned, not built. It would serve busy instances too. But the cuts must be aligned on every tap's clock, and a link that holds more packets than there are buckets never settles. |
| Ask a tap about copies only when a balance has moved | Not built. A witness keeps about 6 s of a million packets a second, so the answer may be gone. |
| **Tallies in 64 lanes, made from the stored packets when a pull asks** | Built. A chain that is judged in full pays nothing, and the backlog can be tallied. |

Lanes make each disturbance 64 times rarer: reordering, a stream of copies, and a second deed within 3 s. The least digest of a tally is a marker at any rate, with no threshold to agree on.
On generated links all 15 drops are told at 1 to 100,000 packets a second, with reordering of 1 ms at 50,000, and beside three streams of copies (`CoarseCount.*`).

The prototype waited for one settled balance, and told nothing that came before it. That would lose the first 6 s of each spell. An upper bound needs only two markers a link's delay apart, and a drop needs only an upper bound before it.
So the bounds are kept apart.

## Wrong guesses

- We looked for a proof that needs no knowledge of copies: equal balances at every marker, or a sum that depends on order. A stream whose delay is just its period defeats both, and a tenant can send one.
- We meant to run both verifiers side by side at the end of a spell. A tap has one cursor for a log in a session. Telling late and handing over at that moment is simpler, and is also what a crash needs.
- We told a drop whose time straddled a seam as a sequel, so as to lose none. With 400 drops that gave 355 and 70 sequels, and the simulator's audit rightly called them false. Now no bound from before a seam is used.
- A spell ended as soon as the traffic had. The drops of its last 3 s are proven only when the lanes fall idle, with a range that reached past that end, so 9 of 15 were lost. It now waits for such findings.
- We thought that reading the exit a part at a time, and lending twice the share, would let a chain that only just fits work off the backlog that a spell leaves. Neither did, so both went ([N4151](bugs/N4151-tight-chain-stays-counted.md)).

## What went

The verifier's `Shedder`, with its measures of time, its patience for shadows, and the yielding of shed chains. A tap's own shedding stays, and the verifier still passes it on to the chain's other taps.
Skipping stays for a checkpoint that is unreadable or false, and where a count cannot begin.

## What is left

Lanes and markers missed the drops of [N4150](bugs/N4150-count-misses-some-drops.md), and [names have replaced them](counting-by-names.md).

## With real processes

Inline taps and one function, `memory_mib = 12`, and 500 packets a second. The last link injected 50,000 a second for 9 s, the first dropped ten packets meanwhile, and the verifier was paused for 0.8 s.
It counted the chain for one spell, and told all ten drops and 439,589 of the 450,000 injections. Blocks were clean again from 2.4 s after the junk ended. With 4 MiB it told the same drops, and relapsed at the end of the spell.
Without the pause it kept up in 16 MiB. Each is one run, on a busy machine. What tallies cost a tap was not measured, nor was a flood of a million packets a second run.
