# N3420: While the witness of a selective function that may send is down, a packet that is dropped on the way past it reads clean if the function sends the same bytes.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of f1f4fb41, first in random runs of identical packets.

**How it showed.** By verdicts.md, copies that "met a tap's trouble" are `identical_copies`. The function got only TCP, and had `may_send`. While its witness was down, the link past it dropped 20 UDP packets, and the function sent the same bytes 50 ms after each.
All 20 were vouched for, with no finding (1 run). With the witness up, all were `drop` (1 run). 73ce32a2 and 518afbab have it too (1 run each). In a random run on the way back, with a routed link, 66 of 415 such drops were vouched for.

The harm is small: the same bytes did reach the exit, once instead of twice.

**Cause,** from reading. The function's packet is in no log, so its exit takes the dropped packet's entry, and the count balances. To doubt that would leave no packet that goes past a blind sender clean, so the manual may be what needs the change.

**Fix.** A gap at the only instance of a function that may send also covers the packets that skip it, since it can make any packet's twin (`Tick::makes_twins`).

**Cost.** Those packets are `tap_blind` while its witness is down, and for up to 3 s more. One blind instance of several stays as in [U4](U4-dropped-packet-block-vouched-twin.md), or one dead instance would blind the chain for good.

**Test.** `Excuses.N3420_*` replaces the tester's script, and failed without the fix. By a study's run (a model), the script had all 20 vouched for before, and none after.
