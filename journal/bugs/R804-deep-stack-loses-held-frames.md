# R804: Under six stacked devices, held frames were lost and the link was accused.

Status: fixed
Class: HARM

**Found by.** A reviewer (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** 200 to 4,477 of 100,000 were lost, and read `drop at tagger>fw`.

**Cause.** Linux allows eight nested sends, and a spell that is ended early runs its queue three deeper than the point.

**Fix.** Nothing is held at a `tx` point in a stack of over five interfaces, and `status` says so. At first the rule counted only those above the point, which left [N8065](N8065-stack-beneath-the-point-loses-held-frames.md).

**Cost.** Such a chain needs a neighbour to be clean.

**Test.** `SentShapeTest.R804_*`, which fails without it. The first script demanded that something be held. `tests/bugs/plane/deep_stack_loses_held_frames.py` demands that or the tagger's reason, and has no mark.
