# H830: A headers-only capture behind a firewall that shifts sequence numbers has the firewall and the next link accused.

Status: fixed
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md promises `not_captured` for "a snap length at a `nat` or `normalize` function that an earlier capture lacks". With a sequence offset, 400 segments give 395 findings at the function and 395 on the next link.
Cause (likely): `excuse_if_untiable` is reached only by frames that match nothing, and the first bytes of a shifted segment are taken for altered pieces of others. Fix: excuse a snapped frame behind a normalizer before looking for pieces.

**Fix.** The cause is as read. Behind a normalizer, a frame that cannot be tied is taken as pieces only if they all agree and go on where the stream has come to. Otherwise it is excused. To ask only that they agree was not enough by reading: with no payload captured, anything does.

**Cost.** If such a frame looks merged, it excuses any number of that function's drops around it.

**Test.** `Entering.H830_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.
