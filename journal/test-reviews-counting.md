# Review of the tests that changed with the coarse mode

A second model, which wrote none of them, read the changes of the commit "Count a chain that its verifier cannot keep up with". It read the two changes of N3300 in full, and judged the other rows by the author's list and the entries. All of these tests pass.

| Test | Change | Judgement |
|---|---|---|
| `VerifierShedding.*` | Deleted with the verifier's shedder | Accepted. `ShedOrders.H907_*`, `Coarse.H907_*` and `Swamping.*` cover what took its place. |
| `ShedOrders.GoToEveryTapWhileTheVerifierFallsBehind` | The same load must now give no order | Accepted. It asserted the behaviour that was the bug. |
| `Junk.H901_*` | Less memory, and 15 drops for 1 | Accepted as stricter. |
| `Shedding.H908_*` | An expected failure is now an assertion | Accepted. |
| `FourThreads.N1812_*` | Lost a line about a deleted function | Accepted. |
| `BusyChain.N3300_IsWatchedAgainAfterItWasShortOfMemory` | 512 MiB for 64, and 12 s to come back for 5 | **Weaker, and not restored.** At 64 MiB the chain used to be judged in full again, and now stays counted. That is a regression in coverage, though its drops are now told. The old case is kept as `Open_N4151_*`. [N4151](bugs/N4151-tight-chain-stays-counted.md) has our failed attempt. |
| `FloodMemory.*` | The bytes that they subtract now include the talliers' sets | A little weaker: they no longer bound those. No test does at full size. |

The reviewer changed one test itself, which nobody has checked. `Checkpoint.FormatSixHasLeftoversWithNoSelectors` makes format 6 from format 7's bytes, and now takes out one more new byte.
