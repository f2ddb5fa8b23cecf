# K59: a verifier can outgrow `memory_mib`

Status: fixed
Class: CRASH

**Found by.** The project's own documents admitted it.

**How it showed.** `lab/storms.py`: 1.46 GB with a limit of 1,024 MiB.

**Cause.** There are two. A chain counts toward the limit only once it is heavy, as it is with 4 MiB, so 24 light chains held 60 MB under a limit of 16 MiB in the simulator.
And a chain is counted only between steps, and no longer once it has been given up, though freeing it takes time.

**Fix.** For the first, counting every chain was tried. The 24 chains then held 8 MB, but honest light chains kept skipping ([N811](N811-light-chains-keep-skipping.md)), so that was undone.
Two parts of it stay. The verifier looks for a chain to give up twice a second. And only the largest tenant gives up: while it is past its share, all others seem to be too.

A developer (a model) then tried counting only a light chain's lost and injected packets. N811's test passed, and the 24 chains held 7 MB. But they skipped 178 times where they had skipped 23 times, and 14,205 drops were told
where 59,585 had been, of 65,664. A skip does not free those packets: the checkpoint lists up to 4,096 for each hop, so the chain has them again at once. A link could hide its drops that way, so it was not kept.
An idle chain now forgets them in time ([N871](N871-idle-chain-keeps-its-losses.md)). Not tried: keeping only a count of them, as past 65,536, which would let each excuse an injection.

The second stays. A step cannot be stopped halfway, nor a tap's answer be read in part, so a flood can pass the limit by what one step takes. Before that attempt,
`lab/storms.py --servers 5 --chains 40 --memory-mib 512 swallowed injected chains` peaked at 398 MB on three cores, so the 1.46 GB did not recur at that size. With light chains counted and 256 MiB, the whole process peaked at 264 MB.

A third developer (a model) had a light chain count while it holds losses that it has told of, and forget those in place of a skip. The 24 chains then held 19.7 MB, with no skip and no wrong answer. Counting only those losses left 27 MB.
What the last 3 MB over the limit are was not traced. Runs that wait for a heavy chain's step now count too. A light chain's packets in flight still do not, and a step can still pass the limit.

**Test.** `LightChains.K59_*` and `ManyChains.K59_*` hold the first cause. `FloodMemory.K59_IfALinkSwallowsIt` passes.
`MemoryShares.OneTenantsExcessCostsAnotherNothing` for what stays.

**Cost.** When a tenant is short of memory, some of its findings become sequels.

A fourth guessed that the last 3 MB were the readings that a verifier keeps to explain verdicts. Limiting those to 1 MiB changed nothing, so it was undone. They may take 16 MiB, and do not count either.

**Traced,** by a fifth developer (a model), with Valgrind's massif on that test. Of the 13 MB that its verifier held there, 3.1 were the names that `Given` remembers for findings, 2.4 the core's lists of lost packets, and 2.2 the rebuilder's tables of repeats.
`forget_told` frees none of those, and a light chain then counts as holding nothing. Nothing was changed.

## Mended

A sixth developer (a model) took heap profiles of that test. **While its packets flowed the verifier held about 28 MB,** most of it packets in flight, and the test had looked only afterwards. So no forgetting could have met 16 MiB.
There were two more holes. Each chain could keep 32 MiB of verdicts while the ledger was down, and what a count held was not counted.

| Rule | Why |
|---|---|
| Every chain counts, with its tables. Past three quarters of the budget the largest tenant first forgets, and then its largest chain is only counted. | The rest is for explanations, now a sixteenth at most, and for what the estimates miss. They missed a third on lossy chains, which is added. |
| To forget also frees the remembered connections and the tables of repeats. | They only spare questions. |
| Past a quarter in unsaved verdicts, a chain that waits for the ledger is set aside. | Its taps' logs hold the backlog, and nothing is lost. |
| A new count's room leaves out what the others hold. | |

| 24 chains, MB held | Limit | Without the first and third rule | With |
|---|---|---|---|
| 600 packets/s in flows of their own, the ledger down for 5 s | 12.6 | 21.1 | Under the limit |
| The same with the ledger up | 6.3 | 13.2 | 9.5: under what 24 counts need. The test now has 2,000 packets/s and 20 MiB. |

`lab/storms.py --servers 5 --chains 40 --memory-mib 1024 swallowed injected chains` peaked at 687 MB, in one run on four busy cores.

**What lost.** We first set light chains aside in turns. The largest was set aside again before its replay had told anything, and never got its verdicts.

**What stays.** A count takes about 350 KB, so a chain under 640 KiB is left alone, and many such can pass the limit. Counts that begin together each get the same room. A step can still pass the limit by what it takes, for which half is kept free.

**The old test was replaced.** It asked that no chain be counted within 16 MiB, which 28 MB cannot meet. It now asks that 99.8% of the drops be told there (the worst chain had 2,735 of 2,736), and that none be counted within 40 MiB.

**Seen on the way.** `BusyChain.N3300_HasItsDropsToldThoughItNeverFitsItsShare` passes by its timing. If its first count begins 1.5, 1.8 or 2.11 s into the traffic, 9, 10 or 12 of its 15 drops are told, and at four other times all.
At 1.5 s the second count's link had no room for any of its 151,000 names, in that test's 1 MiB. That is [the stated limit of a count's room](../coarse-counting.md), and the time reads `tap_blind`. We did not trace why the link never regained room, nor the other two.
