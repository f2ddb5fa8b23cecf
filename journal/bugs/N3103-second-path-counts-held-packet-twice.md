# N3103: A packet that a link holds across a new key and two new paths is counted as a drop and again as an injection.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** verdicts.md says that "no packet is counted twice". A link held four packets for 22 s, while the chain got a key, got a `select` and lost that again. No node failed.
The findings counted 8 packets (3 runs of 3). Without the last change they counted 4 (1 run), and so they did without the key (4 runs). 518afbab has it too (2 runs). It is what is left of H105.

**Cause.** The second core takes names under the former key, and has `lacks_lost`. Its last checkpoint does not pass that on, and `lost_by` gives those names the new key's print.

**Fix.** That checkpoint also says for how long a packet with no known name may turn up, and each core passes the rest of that time on: [what-a-hop-still-holds.md](../what-a-hop-still-holds.md).

**Cost.** Injections of that time are sequels.

**Test.** `Leftovers.N3103_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's steps with fewer packets or as many, demands the exact findings, and is also run across a move.
