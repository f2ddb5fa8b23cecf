# R804: Under six stacked devices, held frames are lost and the link is accused.

Status: open
Class: HARM

**Found by.** A reviewer (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** 200 to 4,477 of 100,000 were lost, and read `drop at tagger>fw`.

**Cause.** Linux allows eight nested sends, and a spell that is ended early runs its queue three deeper than the point.

**Fix.** Nothing is held at a `tx` point with over four interfaces above it, and `status` says so.

**What is left.** The rule counts only the interfaces above the point. With the stack beneath it, frames are still lost and the link is accused: [N8065](N8065-stack-beneath-the-point-loses-held-frames.md), which a second model found. This bug's script never moves the point.

**Cost.** Such a chain needs a neighbour to be clean.

**Test.** `SentShapeTest.R804_*`, which fails without it. The first script demanded that something be held. `tests/bugs/plane/deep_stack_loses_held_frames.py` demands that or the tagger's reason, and has no mark.
