# N5305: A migration's copies in the second before a verifier's move are a critical `inject`.

Status: open
Class: WRONG

**Found by.** `bench cloud --seed 8`, in one run. 22 copies from 1 s before the drain had no `switched` label.

**Cause,** by reading only. `ExitCopies` is in no checkpoint, and learns only from the runs that an owner reads. The core's saved state has the extra packets, which the next owner then tells without having read both exits' runs.

**Plan.** Replay the exits from as far back as the oldest extra packet that is yet to be told, less 400 ms. Or label an extra packet as the core takes it in.

**Test.** None yet. `Switched.TheNextOwnerLabelsAlike` covers only drops.
