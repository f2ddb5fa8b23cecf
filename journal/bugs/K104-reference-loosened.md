# K104: the audit and the histories' reference were loosened by the code's author, and part of that was not reviewed

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement and the fix are a reviewer's (a model) that wrote none of the product.

**How it showed.** Part of the fall from 331 failing seeds to 26 was the checkers'.

**Judgement.** The audit's allowances as they stand, and the reference's two readings, each need a real lapse, pause or copy at that place and time,
which promises 3 and 4 allow. Two that this round added were too wide, and are narrowed ([test-reviews.md](../test-reviews.md)).

A second reviewer read the reference's four earlier changes as they stand in `tests/verify`, since no commit shows them apart:

| Change | Judgement |
|---|---|
| A packet that one hop alters and delays is missing there once | Right: it is one packet. |
| A packet that was delayed has nothing behind it (`awaited_until`) | It does not ask at which hop, so it is wider than its comment. But it only lets copies be taken for each other for the stated 3 s, which promise 3 allows. |
| A block lasts until its round ends (`left_together`) | It widens only where an injection may be told or doubted. The finding is still owed. |
| A stray may be unknown because a tap lost the stray itself | Right: promise 4 excuses a tap's own loss, and it needs one. |

**Test.** `DroppedTwin` plants wrong verdicts for the audit.
