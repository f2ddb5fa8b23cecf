# N3102: After a new key, one lost packet and then a new path, no injection is counted for about 30 s.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** chains.md gives a new key "No gap", and a new path costs 3 s. A chain got a key, lost one packet 3 s later, and got a `select` 6 s after that. No node failed.
All 20 packets that another link then injected were sequels, with `packets: 0` (3 runs of 3). A key 23 s before the `select` did the same (2 runs).
With no new key all were counted (1 run). It is a regression: 518afbab counted all (2 runs). H105's entry admits this if "the key has changed too", but here the loss and both paths had the same key.

**Cause.** Only read. For 36 s the core knows packets by the former key, and `lost_by` saves those names although the renamer has the new ones. So the next core has `lacks_lost`.

**Test.** `tests/finds/history/key_before_path_uncounts_injections.py`, which is expected to fail.
