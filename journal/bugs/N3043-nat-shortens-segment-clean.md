# N3043: In capture files, a NAT that may drop can cut the end off a TCP segment, and its block is only unknown.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** captures.md: "A function that may drop can drop whole frames that it was given; a part of one is `modify`." One segment of 500 bytes left with 400, and no capture was merged.
Its block was clean, and `verify` exited 0 (3 runs of 3). Without `nat` it is `modify`. 518afbab has it too.

**Cause.** We only read it. In files any function's ties allow cuts, so the short segment is a piece. The rest never comes, and the packet counts as blocked. `Reconciler::settle` has the rule, but sees only pieces that were not tied.

**Fix.** If a function may drop and may not normalize, a tied piece waits for the rest of its frame. If that never leaves, the block is unknown. It is `modify` if the frame cannot have been several, and the function's output shows no merging.
A normalizer may cut, and then drop a piece, so nothing changes for it.

**A wrong turn.** We first accused unless the frame was over 1,500 bytes. Of 900 random honest chains with merged captures, that accused 5 more. [N3321](N3321-short-merged-frame.md) is the same mistake in the older rule.

**Cost.** A block is unknown if a NAT's policy drops a part of a frame that a capture holds merged, as it already was for other functions. That is 29 of 3,600 such chains.

**Test.** `MergedDeeds.N3043_*` fails without the fix. The script that first showed the bug passes.

**Reopened.** It was found as a false `clean`, and that stays mended. But the finding accused honest NATs ([N3443](N3443-nat-blocked-then-resent-accused.md)), so it is undone. Telling the two apart needs to know whether another packet that entered holds the piece's bytes.
`MergedDeeds.Open_N3043_*` demands the doubt, and is expected to fail for want of the finding.

**Review of the tests,** by a second model. The finding is still demanded, as a failure that is expected, and the block must be unknown. The entry is open again, so nothing is hidden.

**Its class was CAUTIOUS** until a review of 144d76e4 (by a model, from reading). In capture files, a NAT that may drop can cut the end off a TCP segment with no finding.
Its plan, which is untried: Call a tied piece whose rest never leaves `modify` if no other packet that entered holds its bytes, which N3391's look-ahead can answer.
