# K59: a verifier can outgrow `memory_mib`

Status: open

**Found by.** The project's own documents admitted it.

**How it showed.** `lab/storms.py`: 1.46 GB with a limit of 1,024 MiB.

**Cause.** There were two. A chain counted toward the limit only once it held 4 MiB, so 24 light chains held 60 MB under a limit of 16 MiB in the simulator.
And a chain is counted only between steps, and no longer once it has been given up, though freeing it takes time.

**Fix.** The first is mended. Every chain counts, in units of 64 KiB, and the verifier looks for one to give up twice a second, since the largest may be idle. The 24 chains then held 8 MB.
Only the largest tenant gives up. While it is past its share all others seem to be too, and with light chains counted that would have cost honest neighbours their backlogs.

The second stays. A step cannot be stopped halfway, nor a tap's answer be read in part, so a flood can pass the limit by what one step takes. Before this fix,
`lab/storms.py --servers 5 --chains 40 --memory-mib 512 swallowed injected chains` peaked at 398 MB on three cores, so the 1.46 GB did not recur at that size. After it, with 256 MiB, the whole process peaked at 264 MB.

**Test.** `LightChains.CountTowardTheLimitTogether` and `MemoryShares.OneTenantsExcessCostsAnotherNothing`. `FloodMemory.Open_K59_IfALinkSwallowsIt` shows what is left, with a limit of 2 MiB.

**Cost.** A tenant whose light chains together pass its share now has the largest skip to the present, where the verifier used to grow.
