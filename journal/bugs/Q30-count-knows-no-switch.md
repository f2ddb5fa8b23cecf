# Q30: A counted chain knows neither the `switched` label nor flooded broadcasts.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), from reading, in [trying-counting.md](../trying-counting.md).

The label is [V102](V102-count-drops-switched-label.md), which has the cause, the fix and the tests. Flooded broadcasts, in a count and across a move, are mended by the taps' marks, which `Marks.V101_V105_*` tests on both paths.
