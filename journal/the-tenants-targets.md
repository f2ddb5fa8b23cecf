# What a tenant and a server pay: targets, floors and trials

A developer (a model) gathered this from the entries that it links. Figures at `86f753ec` are not its own runs. Floors are estimates. Each figure counts only with 99% timely coverage and no wrong verdict.
The clients and single packets were [run](thrifty-macs.md) [again](single-packets-again.md) later.

| | ee3e5331 | Now | Target | Floor | What was tried, and what is in the way |
|---|---|---|---|---|---|
| TCP: share of its rate | 43 to 63% | 54 to 74%; 71 to 78 alone at `86f753ec` | 80%: **missed** | 86 to 90%, for the copy | [Cheaper ends of spells](ending-a-spell-cheaply.md), [fewer holds](holding-less.md), [spilling](a-shortcut-for-single-frames.md#spilling), [growing on one CPU](making-rings-out-of-the-way.md). [The round trip and probably the cache](what-clients-keep.md#tcp) take the rest. |
| UDP of 64 bytes | 69 to 92% | 77 to 90%; 72 to 95 at `86f753ec` | 90%: **missed** in most runs | About 95%, for 145 ns a point | [The shortcut](a-shortcut-for-single-frames.md). [The programs have a tenth of a core's work](what-clients-keep.md#the-lone-flood), and the untapped rate moves by more. |
| A guest's added p99 | Up to 4.6 ms | 0.19 and 0 ms; 0, 0.9 and 0.06 at `86f753ec` | 0.15: **missed** in two runs of five | A few µs | [One carrier](one-carrier.md). In the script the DNS chain is still held at times (0.5 to 1.6%), as when it carries. |
| A lone chain's | Up to 4.3 ms | 2.2 ms; 0.9 to 3.4 at `86f753ec` | 0.5: **missed** | 0.32 ms, the shortest hold | [Holds of six times the jitter](holding-less.md). [A run of 3 s is mostly its start](making-rings-out-of-the-way.md#a-lone-chains-dns). |
| A typical server's cores | 0.16 | 0.093 | 0.05: **missed** | 0.022 | [Cheaper taps](cheaper-taps.md), [calm polls](calm-polls.md), [cheaper ledgers](cheaper-ledgers.md). One thread and one sweep a beat were built and lost. [With free pulls it would take 0.07](fewer-wake-ups.md#what-stands-in-the-way). |
| Its covered packets/s a core | 26,000 | 44,000 to 47,000 | 84,000: **missed** | 190,000 | The same |
| Single packets, a core | 62,000 | 86,000 to 103,000 | 180,000: **missed** | 290,000 | [A program's point is at four times its warm floor](a-shortcut-for-single-frames.md#what-is-left), and [a reader's at three](cheaper-taps.md#all-together). [The verifier's state is cold](calm-polls.md#cold-state). |
| In trains, a core | 90,000 | 109,000 to 131,000 | 250,000: **missed** | 400,000 for programs and taps | [Cheaper digests](cheaper-taps.md#packets) and [slices](slices.md). Nothing was built for trains alone, since single packets are the reference. |
| Held: a typical server | 4% | 2.7 to 4.0% | 1.5%: **missed** | 0.7% | [Lean plans](holding-less.md#what-stands-in-the-way). [Lanes](holding-less.md#lanes-which-lost) gave 0.5%, and break promise 3. |
| Held: a busy one | Not run | 0.04 to 0.07% in single packets; 0.04 in one run with `--apart 0.125` | 0.1%: met | | [Lean plans](holding-less.md#figures) |
| Taps' memory: typical | 245 MB | About 190 MB | 128: **missed** | 107 MB of rings | [One witness node](cheaper-taps.md#memory). [Smaller rings would cost coverage](what-clients-keep.md#memory). |
| In bulk | 1.6 GB at 2 Gbit/s | 2.1 to 2.5 GB at 6 Gbit/s, for five taps | 800 MB at 10: **missed** | 680 MB of rings, for three | [Smaller large rings](making-rings-out-of-the-way.md#options). [The logs](what-clients-keep.md#memory) were not worked on. |

The last comparisons of the clients were against `eba5e3e6`, and not `ee3e5331`. [A keyed trailer](what-clients-keep.md#against-a-keyed-trailer) keeps a tenth of TCP's rate on the same path, and as much of UDP's as ChainWitness does.
