# Shedding shares of connections

A tap that [shed a whole chain](shedding.md) was blind to it, so junk on a link hid the drops beside it ([Q10](bugs/Q10-junk-on-first-link-hides-drops.md)). The aim was also 40% timely coverage in a minute at twice a server's capacity, 99% for its neighbours, and 3 s to recover.
**The hidden drops are mended, and the neighbours mostly. The 40% is missed by far, and the 3 s narrowly.** [The last section](#why-not-40) says why. A developer (a model) made all these runs, on a VM whose other cores were full of compilers.

## The rule

A tap sheds the connections whose keyed tag begins with a byte under some level. Each hop is judged for the connections that both its ends log, and passes over the rest. So nothing needs to agree: taps that shed unevenly cost time, but no wrong verdict.

| Question | Answer, and why |
|---|---|
| Can a link learn the share? | Only from the key. Packets of both kinds pass alike. |
| One huge connection | It would end the levels wherever it fell, so up to 8 are shed by name. A link can guess that, and [N9400](bugs/N9400-a-shed-share-has-no-count.md) is the price. |
| Functions that change addresses | A packet may enter in one share and leave in another. That function is passed over for all connections, and its links are still judged. |
| A packet that is moved into or out of the share | One half is watched, and is told. |
| Identical packets | A shed copy may come out in a logged one's place. So a connection stays in a shadow for the hop's limit, and what passes then is recalled. |
| A new key | Each lapse has a print of its key. One that differs from the core's is an ordinary gap with its count. |
| Reloads and failover | A tap keeps its filter over new settings. A core saves its hops' shares. |
| Coverage | The tagger's lapses count what it sheds. What later taps shed is in blocks. |
| Errors that a link sends | The core no longer knows which shed packets were lost, so a share excuses any number of answers. |

## What was tried

Each row is one run of `bench overload --rate 200000` on 6 or 7 cores, with the server held to about 0.4 of one. The code changed between them.

| Step | Seconds | Coverage | Neighbours | Recovery |
|---|---|---|---|---|
| Whole chains (3a0bbda8) | 30 | 3.1% | 85% | 14.1 s |
| Shares, thrown away by the process | 25 | 0.7% | 25% | 11.7 s |
| Kernel programs shed them | 25 | 4.5% | 99.9% | 7.4 s |
| Taps of one machine join the highest level | 25 | 13.1% | 100% | 7.8 s |
| The same | 60 | 6.5% | 100% | 8.2 s |
| The largest chains give first, and a flood's end is seen at once | 60 | 12.1% | 90.5% | 3.4 s |
| Cheaper checkpoints, which were not kept | 60 | 6.7% | 99.3% | 4.7 s |

The 90.5% was 100% but for seven seconds of `timing_noise` on all chains, which we did not trace. The last run met [N9401](bugs/N9401-a-shed-share-spends-a-full-rings-count.md).

- **We guessed that the process could throw packets away for nothing.** It cost 180 ns at each of eight points, which was the whole share. So edition 6's tags are a keyed linear hash that a program can work out. AES in a program would take about 120 ns by our estimate, and its tables would leak the digests' key through the cache.
- **We guessed that nested shares need no agreement.** They are sound without, but a packet that only some taps log costs the verifier about 10 us. So a tagger or an exit follows its only neighbour, which loses no finding. A witness follows another tap only if that is on its machine and it sheds the same tenant itself, and keeps an eighth. That is narrower than what [N5250](bugs/N5250-junk-blinds-taps-before-its-link.md) removed.
- **Holding all of a tenant's chains to one rate was wrong.** A chain that is partly shed writes a record and a checkpoint twice a second, whatever its rate. So each gets a sample of 1,000 packets/s, and the rest goes to the smallest whole.
- The lab gave no credit to a block that lacks some packets of its time, as every pool's block now does. It now counts the block's own number. The first row is by the old rule, which costs whole chains little.

## In turns

These three pairs of a minute had seeds that nothing was tuned to. But the project's CI had the same cores, and the lab's own jitter was 8 to 28 ms, so nearly every block was `timing_noise`. **They say nothing of coverage, and there is no clean series.** None had a wrong verdict.

| | Recovery | Packets under open-ended records | Coverage | Neighbours |
|---|---|---|---|---|
| 3a0bbda8 | 11.8, 9.6, 17.0 s | 1.0, 10.3, 1.3 million | 0.1, 1.0, 0.0% | 4, 22, 0% |
| e2d3e5b5 | 3.9, 5.2, 4.2 s | None | 0.3, 0.3, 0.2% | 5, 2, 2% |

Three other runs were spoilt in that way, with 1.7 to 23 ms. Of the bench's deeds, which fall on all connections alike, about one in six is told, both before and after.

## Why not 40%

The share of 0.38 cores watches 100,000 packets/s while nothing is shed. While shares are shed it is all used at 20,000 to 40,000, and the cost hardly falls with the rate. These are from `perf`, at about 20,000:

| Who | Cores | On what |
|---|---|---|
| Taps | 0.15 to 0.17 | About 1 us for each packet at each point, against 0.25. We think that they no longer come in trains, and meet cold caches. |
| The verifier's checkpoints | about 0.07 | Each record of shed packets needs one, twice a second. In a chain's first minute each has up to 256 KiB of filters, which are built anew. |
| The rest of the verifier | about 0.13 | No function has over 3%. |
| Kernel programs, outside that share | 0.9, against 0.6 | They split each train by connection. |

We tried filters that are built once, an eighth as large, and not compressed. The profile lost those parts, but the one clean run covered no more, so that was dropped: it also excused more after a failover.
Next we would let a mark carry the count of shed packets, so that a record needs no checkpoint, and have a program copy what it keeps of a train as one record.

[A second reading](test-reviews-speed-first.md) has one false sequel in 320 stories, which is not traced. Its note on `reject` is mended, with no test.
