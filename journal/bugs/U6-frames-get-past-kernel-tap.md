# U6: Frames that get past a kernel tap go unnoticed in a hook's first 0.2 s, behind a shaper's deficit, or on a real card unless a whole flow is unseen.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

Frames that get past a kernel tap go unnoticed in a hook's first 0.2 s, behind a shaper's deficit, or on a real card unless a whole flow is unseen. They can then read clean, or accuse. No card was run.

**Mended in part.** A tap device's counter is now exact ([auditing by totals](../auditing-by-totals.md)). At its `tx`, merged frames that passed whole can hide as many frames as its ring holds.

**Test.** `BalanceTest.Open_U6_*`.
