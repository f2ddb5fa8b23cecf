# N4151: A busy chain whose share of `memory_mib` fits its steady load, but no replay, stays counted after one burst.

Status: open
Class: CAUTIOUS

**Found by.** A developer (a model), in the simulator.

**What happens.** A chain of 200,000 packets/s runs in a budget of 64 MiB. A [coarse spell](../coarse-counting.md) ends with 4.5 s of backlog, and working that off outgrows the share, so the next spell begins.
Its drops are told, but for those at the seams, and its blocks read `tap_blind`. With 512 MiB it comes back.

**Tried.** Pausing the exit's feed at 65,000 packets, and lending twice the share. Neither was enough. We think that the half second after a gap, which is not sifted, then reaches the core all at once.
Skipping to the present fits, and was what it did before. It loses the drops of the last 3.5 s, so a link could hide some in each spell.

**Tried again,** by a tester (a model). The backlog's run summaries alone hold 21 MB of that chain's 32, since a tap gives them all in one answer. The exit's packets add 5 MB with each answer.
We paused the exit once its unworked packets took an eighth of the share. The chain still relapsed with 64, 96, 128 and 192 MiB, so that went again. What holds the rest was not traced.
A pause from inside the answer also loses that answer's progress, and stalls the chain.

**Test.** `BusyChain.Open_N4151_*`, which is expected to fail.

**Traced,** by a developer (a model), with 512 MiB and before counts went by names. The backlog that is read ahead holds up to 84 MB. The core then holds 71 to 95 MB for the half second after the gap, which is not sifted, and 13 to 16 MB afterwards.
So a limit on reading cannot be enough for a share of 32 MB. The core must also keep that half second in less room. Nothing was changed.
