# N3104: If `may_drop` is narrowed or ends with a new path, a held packet reads `inject` when it is not among the last 1,024 blocked, was blocked before a new key or unlogged, or leaves rewritten.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 96a17949.

**How it showed.** chains.md says that a packet "that entered under `may_drop` may still be held for 30 s". A firewall held ten UDP packets for 12 s, and meanwhile its `may_drop` became `drop tcp`. No node failed.
All ten were told as injected (3 runs of 3). So they were if it was withdrawn, and a `select` came 2 s later (1 run). After the withdrawal alone there was no finding (1 run).
518afbab has it too (2 runs). It is what is left of N2742.

**Cause.** Those changes begin a new core. `Recovery::start_anew` lets a function have forgotten packets only if `may_drop_` says so, and that knows only the new path's settings.

**Fix.** That checkpoint also has what each function had blocked, by the function's name or else its witness: [what-a-hop-still-holds.md](../what-a-hop-still-holds.md).

**Cost.** Up to 9 KB a function in that checkpoint. A held packet that comes out is a doubt.

**Test.** `Leftovers.N3104_*` failed without the fix. The tester's script passed on the real programs (1 run).

**Review of the tests,** by a second model. The new test has the deleted script's steps with fewer packets or as many, demands the exact findings, and is also run across a move.

**What is left.** We first excused any new packet of a function that lacked names. That hid forgeries (N3400, N3460), and was undone. The excuse would have to cover only packets that fit the old selectors.

**Second review of the tests,** by a second model. The test of a packet with no name is now an expected failure and is no longer run across a move, but the entry is open again, so nothing is hidden.
On the real programs of 2895c75c, ten held packets read `inject` after 1,200 were blocked and after a new key, and none did in three cases with names, where 73ce32a2 accused all (1 run each).

**Second fix,** by a study and a developer (models). If a new path lacks the names of some packets that a function blocked, an extra packet there that fits the **old** `drop` selectors is `late_or_injected`, for up to 35 s. Any other is still `inject`, so N3400 and N3460 stay mended.
The selectors go on in the checkpoint. The first patch added them to format 6, which would have misread a released checkpoint that has leftovers; they need format 7.

**Cost.** Meanwhile a forgery that fits those selectors is only doubted. After plain `may_drop`, or a NAT, every packet fits.

**Test.** `Leftovers.N3104_*` has the four cases and one of selectors, also across moves. One was the expected failure, and the study saw the others fail without the fix. `Checkpoint.FormatSix*` reads the released format.
