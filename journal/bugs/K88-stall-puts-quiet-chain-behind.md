# K88: a short stall of its verifier puts a quiet chain's readers behind, and about one verdict in 10,000 takes over 2 s with no fault

Status: fixed
Class: LATE

**Found by.** The project's own documents admitted it.

**How it showed.** `bench cluster --seconds 10 --seed 7310`. In the simulator a stall of 200 ms did not do it at any of 40 moments, and one of 400 ms did. tests/live_check saw three blocks after 2.02 to 2.08 s, each of which had waited out its MAC.
A reviewer (a model) judged that the stall is allowed to cost time, and the rest is not.

**Cause.** A block waited 1.65 s for a MAC that could no longer come, and a guest a poll longer, which left 0.35 s or less for all else.

**Fix.** A developer (a model) made it [give up a MAC that has no hope](../giving-up-a-mac.md), from 1.35 s on. Only a block whose MAC is nearly there still waits 1.65 s, so a stall of 0.3 s at just that moment can still make it late.

**Cost.** Up to a point of coverage on a lone chain of bursts, and 4% more polls of lone quiet chains.

**Tests.** `Lateness.K88_AShortStallLeavesAQuietChainCurrent`, which gave 2.11 s before.
