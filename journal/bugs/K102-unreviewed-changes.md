# K102: `UnreadableState` ignored the order of a gap's record, which was wrong (N130)

Status: fixed

**Found by.** The project's own records, as a test in doubt. The judgement is a reviewer's (a model) that wrote none of it.

**How it showed.** It, the fault `settings_change_tap_cut` and the tests of merged frames were changed without review.

**Judgement.** The fault was rightly changed: a tap came to hear through its server's nodes, so it must be cut from those too. The tests of merged
frames have been replaced by ones that allow no unlogged frame. Taking a skip for blindness is fair, since the test wants a record over that time.
Dropping "out of order" hid N130. With that fixed, the test leaves out none of the audit's complaints.

**Test.** N130's.
