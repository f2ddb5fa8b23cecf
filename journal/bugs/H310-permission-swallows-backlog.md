# H310: A new permission while a witness is cut off throws away all the tampering since the cut began, though every tap still has its log.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** as H308. failures.md says that a cut-off tap's chains "are behind until it is back". It advises changing chains while their taps are healthy, but names no such cost.
- **What happens:** a witness is cut off for 13 s, and at 10 s another function gets a permission. 0 of 49 alterations, made 4 to 9 s before the change between two healthy taps, get a finding. Without the change all 49 do.
- **Cause:** `ChainFeeds::have_ended` (chain_feeds.cc) gives a silent tap `kLastEndWait`, 1 s. `OwnedChain::tend` takes the next settings at most 2 s later, and nothing reads the old logs again.
- **Fix:** wait for a tap that is still in the chain for as long as it keeps its old log. The chain is behind meanwhile in any case.

**Test.** `tests/finds/history/permission_swallows_backlog.py`, which is expected to fail.
