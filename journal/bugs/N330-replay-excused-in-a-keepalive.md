# N330: after a new key or a restart and a change of verifier, a replay in a stream of identical packets can, rarely, go without a finding

Status: open

**Found by.** A developer (a model), in 1 of 8,000 simulated seeds, while mending [K31](K31-deed-in-a-stream-untold.md).

**How it showed.** `chainwitness-lab simulate --seed 4005480` misses a replay of one of four copies on the first link. The copy's block is `tampered`
only for a drop further on. The seed passes with the verifier of `6008b7e`, so [loose streams](../loose-streams.md) brought the miss.

**Cause.** By the finder's account, a new owner of a chain that has ever restarted does not know which streams were in step, so it may excuse a
replay in the first 3 s that it reads. That may not be all: the seed's replay comes 11 s after its last drain of a verifier, and 16 s after its new key.

**Fix.** None tried. The finder proposes a flag in the checkpoint for a hop that is in step.

**Test.** `Simulations.Open_N330_AReplayInAKeepaliveIsTold`.

**Cost.** None yet.
