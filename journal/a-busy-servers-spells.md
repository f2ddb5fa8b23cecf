# A busy server's spells

**The problem.** At 300,000 packets/s in trains, half of all runs lost much of their coverage ([N7406](bugs/N7406-busy-server-loses-coverage-at-times.md)). A developer (a model) made these runs, with
`bench cluster --attach kernel --seconds 10 --rate 300000 --servers 1` on ten reserved cores of a machine whose other 22 were busy. No run had a wrong verdict.

We did not bisect. We logged each plan, report and bet, and replayed the bets through other readers. So it is not shown which commit tipped it. By their diffs, 3093a298 lets early packets move the usual delay, and a41fca4a cut the frames of a spell from 240 to 140.

## The causes

1. **The carrier planned for its own 5,000 packets/s, and held the server's 300,000.** A dear MAC got 273 spells a second of 2.8 ms, which closes the gate half of the time. Spells that overlap add few bits: 273 sent 800 a second, and 107 sent 540.
   Each full spell costs its CPU up to 270 fillers, and is a burst on the path. So a dear MAC made the next one dearer.
2. **The reader expected whole spells.** A spell's room fills in 1.7 ms, so held packets came a millisecond early.
3. **Each new carrier began with holds of 0.9 ms,** and read no bit of its first 77 to 96. That cost it 0.3 to 0.4 s, and made its MAC look dear.
4. **The taps' data threads took the path's cores.** They asked for the shortest slice, as threads that forward must, and then read their rings for up to 20 ms at a time.
   In a trace of 1.5 s the lab's seven stations had 65 waits of over 1 ms for a core, and nearly half of that time was behind a data thread.

## Plans

Each plan had turns of 0.3 s within one run. These are the bits read in a second, by the old reader.

| Hold, µs; spells a second | Room for 500 packets, two runs | For 2,000, in a noisier run |
|---|---|---|
| 512; 400 | -13, -18 | 7 |
| 896; 150 | -19, 10 | 1 |
| 896; 333 | -34, -28 | 1 |
| 1,408; 107 | 87, 37 | 33 |
| 1,408; 213 | 69, 62 | 112 |
| 1,408; 545 | 51, 64 | 86 |
| **2,816; 107** | **82, 152** | 88 |
| 2,816; 273 | 110, 83 | 125 |

**We had guessed that a hold should fit its room.** It should not: a long spell that is cut lasts as long as the room allows, and a planned one must be shorter. But 107 spells read as many bits as 273.
So a chain whose spells hold 30,000 packets/s of others closes the gate for at most 30% of the time. To begin at 10%, as a bulk chain does, covered 90, 97.8 and 99.6%: its MACs were slow.

**More room was not taken.** Trains may be cut into single packets further on, and a CPU's backlog takes 1,000.

## The reader

These are the bits read from eleven recorded runs, and timely coverage by chain in `bench neighbours --servers 24 --max-chain-rate 1500 --simulated-seconds 15 --steal 0.33`, as a mean of five seeds. No spell is cut there.

| It expects a held packet | Bits | Simulated, % |
|---|---|---|
| At its spell's end, as before | 8,810 | 67.1 |
| At one of 13 learned lengths, and learns the path from the likeliest | 9,018 | |
| The same, but learns the path from the planned end | 10,166 | |
| At half of its wait with a learned share, and bets less within a spell | 10,778 | 66.0 |
| The same, with a share of 85% or none | 10,632 | 64.2 |
| **That, and bets as before within a spell** | **10,419** | **66.7** |

Only *f* changed, and what it learns still comes from earlier symbols alone, so [the proof](../docs/internals/timing.md#why-a-false-match-has-odds-of-at-most-2-32) stands. The log may not say where a spell was cut, since that depends on its symbol.
The recorded runs were also those on which we chose the constants. The runs below were not.

## Each step

| Build | Seeds | Timely coverage, % | Held, % | Programs' cores |
|---|---|---|---|---|
| 3a0bbda8 | 11, 12 | 99.7, 92.6 | 17, 14 | 0.53, 0.53 |
| Data threads give way, in turns with that | 11, 12 | 99.8, 99.4 | 18, 16 | 0.59, 0.54 |
| 3a0bbda8 | 21 to 23 | 99.9, 99.3, 99.1 | 22, 20, 19 | 0.62, 0.60, 0.58 |
| With the plans and an early form of the reader too, in turns | 21 to 23 | 99.95, **98.6**, 99.95 | 11, 10, 13 | 0.50, 0.52, 0.52 |
| 3a0bbda8 | 41 to 43 | 94.2, 100, 99.9 | 23, 22, 19 | 0.64, 0.64, 0.59 |
| **All three,** in turns | 41 to 43 | 100, 100, 99.1 | 7, 6, 7 | 0.48, 0.47, 0.47 |
| **The same,** six in a row | 71 to 76 | 99.6, 99.6, 100, 100, 99.9, 99.3 | 14, 13, 6, 12, 11, 5 | 0.47 to 0.54 |
| With that hour's other changes too, six in a row | 91 to 96 | 100, 99.5, **98.96**, 99.9, 99.4, **14.5** | 5, 7, 7, 3, 9, 15 | 0.40 to 0.49 |

3a0bbda8 missed 99% in 4 of all its 14 runs, with 92.6 to 96.7. It never fell as low here as in the bug's report, so the steps' own shares of the coverage are not known. The data threads' step has only two pairs.
With `--rate 80000 --steal 0.1`, three pairs covered 99.7 to 100% with either build.

## What is left

**The runs of 98.6 and 98.96% lost no MAC.** All that they lack is `tap_blind`. We traced the first: its seed injects packets into the second busiest chain within 3 s of the taps' start. A new tap can only doubt those, and the blocks that they spoil reach into the measured time.
The same seed gave 99.1% again, and 99.3% with 3a0bbda8. One run with the slow start of 10% lost 2.3% so.

**In the run of 14.5% the lab itself was starved,** as the whole test suite began on the same cores. It got 1.8 cores where it needs 3.1, sent 10% too few packets, and ran 0.6 s late at p99. It was not repeated.
