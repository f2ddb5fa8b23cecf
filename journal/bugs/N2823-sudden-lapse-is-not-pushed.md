# N2823: Tampering that grows from 1 acknowledged packet to 10,001 is never pushed again, if its first growth already ends the acknowledgement.

Status: fixed
Class: LATE

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** This is left of [N2622](N2622-lapsed-acknowledgement-gets-no-reminder.md), whose fix sends an incident at once when its acknowledgement lapses. push.md itself promises only a reminder every five minutes while it grows.
There is no fault. One altered packet is pushed and acknowledged. 6 s later, 500 a second are altered for 20 s. The incident ended unacknowledged with 10,001 packets, and 8 s later its only push was still that of 1 packet (2 of 2 runs). By the code none follows, since it no longer grows.
In the control one more packet is altered after the acknowledgement, and it came again at 262 packets.

**Cause.** Only read. An acknowledgement is no growth, so `Subscription` learns of it only from a growth that it still covers. If the first growth that it reads is already tenfold, `told_` has the same type and severity, and `is_due` says no. The fewer packets were acknowledged, the likelier that is.

**The earlier test.** `tests/bugs/clients/sudden_lapse_is_not_pushed.py`.

**Fix.** The gateway reads from the incident itself that it has outgrown an acknowledgement, and that is part of what a destination has been told. It replaces the memory of having seen the incident acknowledged.

**Test.** The same script, now marked as fixed.
