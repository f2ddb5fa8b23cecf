# N330: after a new key or a restart and a change of verifier, a replay in a stream of identical packets can, rarely, go without a finding

Status: fixed

**Found by.** A developer (a model), in 1 of 8,000 simulated seeds, while mending [K31](K31-deed-in-a-stream-untold.md).

**How it showed.** `chainwitness-lab simulate --seed 4005480` misses a replay of one of four copies on the first link. The copy's block is `tampered`
only for a drop further on. The seed passes with the verifier of `6008b7e`, so [loose streams](../loose-streams.md) brought the miss.

**Cause.** A new owner of a chain that had ever restarted did not know which streams were in step. So for the first 3 s that it read, every stream
could have copies to spare, until other packets showed its order. In the seed, the chain got a new owner just before the replay, with no fault listed for that time.

**Fix.** Each cursor of the checkpoint says whether its hop had a loose stream. If it had none, and no tap from there on was blind in the 3 s before, the new owner
grants no spares. It still reads the order anew, since the groups that it resumes keep their excuses until then. A hop with one stream that is never
seen in step has all its streams loose for a new owner, which is [K31](K31-deed-in-a-stream-untold.md).

**Test.** `Keepalives.AReplayIsToldByANewOwnerLongAfterANewKey`, and the seed in `Simulations.TellAReplayInAKeepaliveUnderANewOwner`. Several earlier scripts
passed without the fix: either the old owner told the replay first, or other packets showed the order at once.

**Cost.** A flag in the checkpoint, which is a byte for some cursors. It shifts the other flags of format 4, which no release has written, and we kept the number. A tester (a model)
restarted verifiers from `e7eabf8` into this build and got false findings on 8 of 12 chains. So a cluster that ran a commit between the releases cannot be upgraded; one that ran a release can.
