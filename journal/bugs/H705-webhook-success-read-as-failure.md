# H705: A webhook that answers 200 after an interim 1xx, or with a large page, gets its first incident for ever and never a later one.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** push.md: a webhook "gets one POST for each incident, and must answer with a 2xx status within 10 s". RFC 9110, section 15.2.
- **What happens:** with `100 Continue` or `103 Early Hints` before the 200, or a 200 of 300 KB, the first incident comes 7 or 8 times in 20 s, and the next, critical one never. `push list` does show a failure.
- **Cause:** `Errand::post_each` (push/courier.cc) takes the first head as final, and its `body_limit` fails the head's read.
- **Runs:** 3 of 3, each for all three answers. Control passed. **Proposed fix:** skip 1xx heads; count a 2xx, and close if its body is large.

**What we did.** Interim answers are passed over. A 2xx counts as soon as its head is read, and a body that is large or faulty only ends the connection.

**Test.** `Couriers.H705_*`. The script that first showed it passes.
