# What this round's fixes cost

Each bug's entry has its own cost. This is the whole, against `9bb1a7a`.

`bench cluster --rate 84000 --chains 134 --servers 20 --seconds 15 --seed 84168659`, on a 32-core AMD EPYC VM with Linux 6.18.44 that ran nothing else. The two
commits took turns, three runs each, and each run did both attachments. The figures are medians, with ranges.

| | `9bb1a7a` | `47b5b55` |
|---|---|---|
| In the kernel: covered packets/s a core | 31,200 (30,400 to 31,500) | 16,900 (16,800 to 17,600) |
| Cores, for 20 typical servers | 2.64 (2.62 to 2.71) | 4.87 (4.67 to 4.91) |
| Timely coverage, least of the three; by chain | 99.93%; 99.89% | 99.96%; 99.90% |
| Inline: covered packets/s a core | 6,760 (6,710 to 6,780) | 6,660 (6,550 to 6,710) |
| Cores | 12.2 (12.2 to 12.3) | 12.4 (12.3 to 12.6) |
| Timely coverage, least of the three; by chain | 99.95%; 99.96% | 99.96%; 99.95% |

No run had a wrong verdict or lost a packet. That seed is the one which had failed once, for no known reason, in the round's first check; it did not repeat in these twelve runs.

**Taps in the kernel now take 1.85 times the CPU.** Most of that is probably [N120](bugs/N120-checksum-in-the-wrong-place.md): each frame that leaves its checksum to a card is
cloned at each point, and all of the lab's frames do. Its developer measured 0.07 more cores for a typical server, of the 0.11 here. The rest was not traced. The fix is kept, as the round's
rules say. Frames that arrive from a cable with finished checksums should not pay it, which was not measured.

The runs in the kernel were repeated at `efbc50a`: 17,000 covered packets/s a core (16,100 to 17,100), against 30,600 (29,700 to 31,000).
Timely coverage was 99.89% or more, and 99.70% by chain, against 100% for both.

At `8b5b23c` they gave 14,800 (14,600 to 16,700), against 29,300 (26,900 to 30,800). Timely coverage was 99.67% or more against 99.82%, and by chain 99.49% against 99.28%. The host
made the last two runs of each wait for their CPUs. The quiet pair gave 16,700 and 30,800, the same ratio as before. No run had a wrong verdict or lost a packet.

At `0bce7ca` they gave 15,900 (15,200 to 16,000), against 29,100 (28,800 to 30,100). Timely coverage was 99.77% or more against 99.97%, and by chain 99.51% against 99.98%. No run had a wrong verdict or lost a packet.

At `f6617cd` they gave 15,800 (15,500 to 16,400), against 28,900 (28,600 to 30,200). Timely coverage was 99.97% or more, and 99.93% by chain, against 100% for both. No run had a wrong verdict or lost a packet.

At `a553c74` they gave 16,500 (16,300 to 17,200), against 30,700 (29,200 to 30,900). Timely coverage was 99.76% or more, and 99.42% by chain, against 100% for both. No run had a wrong verdict or lost a packet.

On the same kind of machine, 222 of the kernel programs' 235 tests passed at `a553c74`, and the other 13 skipped themselves. Linux 6.1 was not tried, since the round has no virtual machines ([K54](bugs/K54-kernels-not-tried.md)).

## Against 27175e74

`bench cluster --attach kernel --rate 84000 --chains 134 --servers 20 --seconds 10`, in turns on a 32-core AMD EPYC VM with Linux 6.18.44 that ran nothing else. These are all the runs. Those of `a060656f` without repeats also had `--against-untapped`.

| | `27175e74` | `a060656f` |
|---|---|---|
| Covered packets/s a core | 35,999, 32,490, 34,241 | **0**, 26,977, 26,244 |
| Cores | 2.35, 2.60, 2.47 | 4.56, 3.13, 3.22 |
| Timely coverage | 99.99, 99.98, 100% | **0**, 99.88, 99.99% |
| With `--repeats 0.01`: covered packets/s a core | 25,258, 27,549, 27,381 | **699**, 22,745, 19,687 |
| Timely coverage | 94.5, 97.7, 99.5% | **3.4**, 98.7, 97.4% |

The first round of `a060656f` went wrong throughout ([N3302](bugs/N3302-one-round-of-benchmarks-was-wrong.md)). No other run had a wrong verdict, and none lost a packet.
By the other two, **a typical server covers about 22% fewer packets a core.** Which fixes cost that was not traced. The host made the CPUs wait 21 s in all in the last round of `a060656f`, 7 s in its first, and under 2 s in each of the others.
