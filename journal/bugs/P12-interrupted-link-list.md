# P12: While interfaces came and went, holds overflowed a short queue and the function was accused.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures are the tester's.

**How it showed.** On a host with 600 interfaces, 3 to 853 packets were lost in 20 s.

**Cause.** Linux marks a list that changed while it was read with `NLM_F_DUMP_INTR`, and libmnl stops there. `find_room` ignored the error, and sized spells by the part that it had.

**Rule.** Every list is read to its end, and asked for up to three times. Only an uninterrupted one can make spells larger.

`HoldQueues::remove_left_by` ignored the same error, and so could leave a killed tagger's devices. It now takes all that it finds in up to eight lists. That has no test.

**Test.** `ChangingHostTest.P12_*`.
