# F97: a shorter forged TCP segment is clean under `--may-drop`

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** A segment with other bytes, one fewer than the original's, left its block clean, whether the firewall
wrote it or the next link forged it.

**Cause.** `verify` took the frame for a piece of the original, and waited for the rest. An original that never came
whole was not passed on, and nor were its pieces. Under `--may-drop` the missing original was policy, so nothing was
left to find.

**Fix.** A lone segment whose bytes differ is no piece. And the first piece of any original keeps a place in the stream
(`reconciler_pieces.cc`). If the rest has not come 400 ms later, the part is passed on there as a packet of its own,
unless the loss says all: on a link the missing original is already a `drop`. A function that drops some of the frames
that it was given passes the rest as a tied piece, so that stays clean and a later link cannot drop the rest unseen.

Two simpler ways were thought through and rejected. Doubting every incomplete original would cost an honest firewall its
clean blocks whenever the entry is captured before segmentation. Passing the part on when it expires would put it 400 ms
late, and in another block.

**Test.** `Accounting.APartOfASegmentIsNoPolicyDrop`, `Accounting.AFirewallMayDropOneOfTheSegmentsThatItWasGiven`, and
the deed `cut` of `MixedArtefacts`.

**Cost.** Up to 65,536 packets wait behind an incomplete one. A part that is sent around a function reads `inject`, not
`reroute`. If a function lets out part of a frame that looks merged, the block is `not_captured`.
