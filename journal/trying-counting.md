# Trying the coarse mode

A model that wrote none of [the count](coarse-counting.md) tried it, nearly all in simulated time.

| Tried | Outcome |
|---|---|
| The cluster simulations, the fuzz tests, `Completeness.*`, the scripts of K81, N430, N440, N3080 and N3081, and clang-tidy, on the mode as first written | All passed. |
| Single drops at 26 phases of each seam, with relapses and crashes | [N4780](bugs/N4780-seams-of-a-count-lose-drops.md) |
| Drops beside a witness that misses packets | [N4781](bugs/N4781-one-missed-packet-blinds-a-count.md) |
| Drops, injections and replays, with a full queue, `nat`, an IDS that drops and sends, reordering, copies, lapses, new keys, clock steps, pauses and crashes, all at once: 120 seeds of four spells | No hop was told of more than it did. No false `clean`, and no block without a verdict. |
| Drops while the list of instances changes, with faults and new keys: 24 seeds | Only the guilty link was named. |
| Real processes, one run: 50,000 packets of junk a second on the last link, ten drops on the first, a paused verifier with 12 MiB | All ten were told, and 438,845 of the 450,000 injections. |
| A chain that only just fits its memory | Not mended: [N4151](bugs/N4151-tight-chain-stays-counted.md) |

The fourth row's first form also stepped the tagger's wall clock, and the audit then reported false `clean`s and skipped blocks. The audit places packets in blocks by that clock, and the reports went when only other clocks stepped.
So we take them for the audit's, but did not trace one.

## Not tried

Floods as large as the lab can send, junk that repeats, what tallies cost a tap and its other tenants, and moves of a chain between verifiers.

From reading, and not run: a count knows nothing of the `switched` label, or of frames that a switch floods past a function. It may tell those as plain drops and injections.
