# Reviews of the tests that the fixes of push, reads and the page changed

A tester (a model) that wrote none of the fixes read these changes. It did not run them.

| Test | Judgement |
|---|---|
| `Subscriptions.LeaveAnHeirAllThatWasNotTaken`, now `H1110_*` | Accepted. The old one demanded the repeat that was the bug. The new one still demands every incident, in order. |
| `FeedCursors.HaveAtMostAPositionAndATimeForEachGroupAndAChain` | Accepted. The fullest cursor has one more part, and one beyond it is still refused. |
| `NamesTest`, whose helper now calls `find_as_before` | Accepted. The old behaviour keeps its assertions under its new name. |
| `page_claims_check.py` | Accepted. A class was split, and no assertion changed. |
