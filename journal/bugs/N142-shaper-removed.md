# N142: removing the filter to an `ifb` shaper made its queue read `inject`

Status: fixed

**Found by.** A tester (a model), trying the fix for F81.

**How it showed.** `tc filter del`, with 400 ms in the shaper's queue, gave 211 injected packets (the tester's run).

**Cause.** The node forgot a shaper as soon as its filter had gone. What was still queued came back through the point, and was logged again.

**Fix.** A former shaper counts until it is deleted. If it serves another interface, keeping it would hide all that it shapes for one above. So it then counts only until the node has seen its queue empty,
and the point says that it is unwatched meanwhile, since nothing tells the two interfaces' frames apart. A busy shaper may never be empty, so that lasts 10 s at most.

**Test.** `ShapedGatesTest.WhatAShaperHoldsWhenItsFilterGoesIsLoggedOnce` and `SoIsWhatASharedShaperHoldsAndThePointIsBlindUntilItIsEmpty` failed before.
`AShaperThatMovesToAnInterfaceAboveHidesNothing` guards against hiding.

**Cost.** Up to 10 s of `tap_blind` after such a change. A frame that waits longer than that is logged twice. While a former shaper exists, each change to an interface makes the node list every interface's filters.
