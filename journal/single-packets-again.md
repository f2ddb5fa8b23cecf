# Single packets: where 11 µs go

**The problem.** `bench cluster --attach kernel --rate 100000 --servers 1 --trains-from 10000000` covers about 90,000 packets/s a core, against a target of 180,000. Marks, labels and ports had not been timed since 0.7.0.
A developer (a model) made these runs, on seven to ten reserved cores of a busy machine. **Nothing that we tried gained, and the target is missed.**

| Three runs in turns | 0.7.0 | 944c72b2 |
|---|---|---|
| Thousands of covered packets/s a core | 92; 83; 96 | 80; 87; 88 |
| The programs' cores | 0.34; 0.35; 0.35 | 0.34; 0.34; 0.36 |
| The taps', in user space | 0.33; 0.35; 0.34 | 0.36; 0.34; 0.38 |
| The taps', in the kernel | 0.07; 0.07; 0.04 | 0.17; 0.07; 0.07 |
| The verifier's | 0.20; 0.25; 0.21 | 0.22; 0.22; 0.24 |
| The ledgers' | 0.11; 0.14; 0.11 | 0.13; 0.12; 0.12 |

So the programs cost what they did, and the taps perhaps 6% more, which three runs barely show. The taps' time in the kernel is mostly new pages, and was 0.02 to 0.35 in other runs.

## The profile

It is of 3a0bbda8. The target allows 5.5 µs for all of it.

| Part | µs a packet | Of which |
|---|---|---|
| The programs, at eight points | 3.5 | 1.8 their own instructions, of which no one has over 13%. The rest is the clock, the copy, the frame's fields and Linux's timing of them. |
| The taps | 4.3 | 0.6 digests. About 0.9 is stalls on cold lines and pages: a firewall's filter of old names, the end of a log, the ring, and a point's addresses. |
| The verifier | 2.4 | No function has over 3%. |
| The ledgers and the gateway | 1.5 | Mostly for each message, and not each packet |

**With taps that cost nothing it would still take 7.4 µs,** which is 135,000. So no one part can reach the target.

## Trials

| Trial | Outcome |
|---|---|
| Huge pages for all heaps (`MALLOC_CONF=thp:always`) | The taps' user time was 0.32, 0.29 and 0.31 cores, against 0.34, 0.36 and 0.32. But two runs of five stalled the path for 15 and 22 ms, we think on new huge pages, and it would cost quiet servers memory. Not taken. |
| Fetch the ring past the caches (`prefetchnta`), to keep the chains' state in them | 0.34, 0.35 and 0.30, against 0.30, 0.33 and 0.31. No gain. |
| A small ring of 2 MiB, which stays in the cache, with the large one behind it | It covered 34% in its one run on free cores, and the programs took 0.47 cores. We did not trace why, so the idea is not refuted. |

Not tried: fetching the filter's words for a whole group of packets at once, and a compact copy of each point's addresses. By the profile, each is 2% of the whole.
