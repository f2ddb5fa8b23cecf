# N142: removing the filter to an `ifb` shaper that other interfaces still use makes its queue read `inject`

Status: open

**Found by.** A tester (a model), trying the fix for F81.

**How it showed.** `tc filter del`, with 400 ms in the shaper's queue, gave 211 injected packets (the tester's run).

**Cause.** The node forgot a shaper as soon as its filter had gone. What was still queued came back through the point, and was logged again.

**Fix.** Mended: a former shaper counts until it is deleted or serves another interface. Keeping it for ever would hide all that it shapes for an interface above.
Left: a shaper that is shared, or moved while it has a queue. That needs the node to watch the queue until it is empty.

**Test.** `ShapedGatesTest.WhatAShaperHoldsWhenItsFilterGoesIsLoggedOnce` failed before, and the tester's script now gets no finding.
`AShaperThatMovesToAnInterfaceAboveHidesNothing` guards against hiding. `Open_N142_SoIsWhatASharedShaperHolds` shows what is left.

**Cost.** While a former shaper exists, each change to an interface makes the node list every interface's filters.
