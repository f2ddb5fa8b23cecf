# P27: draining thousands of chains after new keys skips their backlogs

Status: open
Class: LATE

**Found by.** A developer (a model), in a trial of ee3e5331. Its figures are not our runs.

**How it showed.** One verifier had 8,000 quiet chains. Every key was renewed, and 20 s later the verifier was drained. It was over 5 s behind for 20 to 25 s, and skipped 3 to 12 backlogs.

**Cause.** For 40 s after a new key every run must be fetched, and a slow chain saves a checkpoint only every 20 s. So the heir asks again about all of that time, for all chains at once.

**Our runs,** on four cores of a loaded machine. With 4,000 chains the heir asked 88,000 questions, and was over 5 s behind for 5 s. It skipped nothing, and told all 275 drops, but only 76% of the packets read clean.
With 8,000, the verifier was twice over 5 s behind before the drain, so the trial did not reach it.

**Again,** with 8,000 chains, after N6603's fix and on a full machine. On four cores it was behind before the drain. On eight it reached the drain, and had not caught up when our time limit ended the run, about 20 s later.
The verifier's one thread was 65 to 99% busy for most of the run, with only 2,000 packets/s. Its profile is flat, led by `OwnedChain::complete_through` at 7%. So a replay has little room, whatever its length, and the cost of a quiet chain is the thing to mend first.
Adding the chains also kept one tap's packet thread 60% busy for 30 s, since `Bindings::set_chain` and `Bindings::pack` each walk all of its bindings again and again.

**Mended in part.** A pull fetches many runs of quiet chains, and a chain takes one step for all its taps' answers. With 8,000 chains the heir is behind for 14 to 33 s in place of 41 to 46, and skipped one backlog in five runs.
A tap no longer walks all its bindings for each chain. [The figures](../heirs-and-crowds.md#8000-quiet-chains).

**Why it is still open.** The heir's one thread is full, with a flat profile. Fresher checkpoints were tried, and did not help. To pace the drain by chains would split a pair for many seconds, and its quiet chains would lose their carrier.

**Test.** `TapLink.P27_*` holds the pulls. None shows the delay, which turns on the real time that thousands of replays take.
