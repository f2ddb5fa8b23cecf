# H1003: One broadcast frame on a quiet kernel chain makes status and chain check blame a tc filter that does not exist.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** The same sentence of docs/kernel-tagger.md. docs/trying-a-chain.md, `cannot_hold`: "it gives the cause".
- **What happens.** After one broadcast frame on a quiet, rightly wired chain, `status` says that the tagger "holds no packet of a chain ...: another tc filter or tcx program takes its frames". It still did 8 s later.
  `chain check` gives `cannot_hold` and says to "remove that". A chain of 500 multicast packets a second showed `not holding` too, while 94% of its packets were clean (once).
- **Cause.** `note_obstacle` (src/kernel/programs/holding.h) does not renew `clear_at` for such frames, but they advance `gate.last`. `Gates::look_at_gates` takes the difference for an obstacle, and `describe(kNone)` makes up the cause.
- **Runs.** 3 of 3; the control passed. 207f277 was not run.
- **Fix.** Compare `clear_at` with the time of the last frame to a single host.

**Test.** `tests/finds/newcomer/one_broadcast_blames_a_filter.py`, which is expected to fail.
