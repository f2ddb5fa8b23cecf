# N3420: While the witness of a selective function that may send is down, a packet that is dropped on the way past it reads clean if the function sends the same bytes.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of f1f4fb41, first in random runs of identical packets.

**How it showed.** By verdicts.md, copies that "met a tap's trouble" are `identical_copies`. The function got only TCP, and had `may_send`. While its witness was down, the link past it dropped 20 UDP packets, and the function sent the same bytes 50 ms after each.
All 20 were vouched for, with no finding (1 run). With the witness up, all were `drop` (1 run). 73ce32a2 and 518afbab have it too (1 run each). In a random run on the way back, with a routed link, 66 of 415 such drops were vouched for.

The harm is small: the same bytes did reach the exit, once instead of twice.

**Cause,** from reading. The function's packet is in no log, so its exit takes the dropped packet's entry, and the count balances. To doubt that would leave no packet that goes past a blind sender clean, so the manual may be what needs the change.

**Test.** `tests/finds/history/twin_of_blind_sender_hides_drop.py`.
