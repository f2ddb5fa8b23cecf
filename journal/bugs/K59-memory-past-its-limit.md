# K59: a verifier can outgrow `memory_mib`

Status: open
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

**Test.** `LightChains.Open_K59_CountTowardTheLimitTogether` shows the first cause. `FloodMemory.K59_IfALinkSwallowsIt` passes.
`MemoryShares.OneTenantsExcessCostsAnotherNothing` for what stays.

**Cost.** When a tenant is short of memory, some of its findings become sequels.

A fourth guessed that the last 3 MB were the readings that a verifier keeps to explain verdicts. Limiting those to 1 MiB changed nothing, so it was undone. They may take 16 MiB, and do not count either.

**Traced,** by a fifth developer (a model), with Valgrind's massif on that test. Of the 13 MB that its verifier held there, 3.1 were the names that `Given` remembers for findings, 2.4 the core's lists of lost packets, and 2.2 the rebuilder's tables of repeats.
`forget_told` frees none of those, and a light chain then counts as holding nothing. Nothing was changed.
