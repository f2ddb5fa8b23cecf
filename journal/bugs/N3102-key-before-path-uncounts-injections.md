# N3102: After a new key, one lost packet and then a new path, no injection is counted for about 30 s.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** chains.md gives a new key "No gap", and a new path costs 3 s. A chain got a key, lost one packet 3 s later, and got a `select` 6 s after that. No node failed.
All 20 packets that another link then injected were sequels, with `packets: 0` (3 runs of 3). A key 23 s before the `select` did the same (2 runs).
With no new key all were counted (1 run). It is a regression: 518afbab counted all (2 runs). H105's entry admits this if "the key has changed too", but here the loss and both paths had the same key.

**Cause.** For 36 s the core knows packets by the former key, and `lost_by` saves those names although the renamer has the new ones. So the next core has `lacks_lost`.

**Fix.** The last checkpoint of a path gives the names under the newest key: [what-a-hop-still-holds.md](../what-a-hop-still-holds.md).

**Cost.** None. A packet that was lost before the key has no such name, which is [U16](U16-about-30-s-after-upgrade.md). That now lasts only as long as the packet may turn up.

**Test.** `Leftovers.N3102_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's steps with fewer packets or as many, demands the exact findings, and is also run across a move.
