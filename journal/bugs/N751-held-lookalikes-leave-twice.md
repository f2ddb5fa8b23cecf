# N751: held packets with equal data could leave a NAT twice, and read clean

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A NAT held five datagrams of five connections, with equal data. Each left translated after 5 s, and as it had entered after 7 s. One of the second ones was a finding, and four passed for late returns.

**Cause.** The fix of [N630](N630-held-packet-leaves-twice.md) remembered a packet that had left changed only if it surely was that one.

**Fix.** It is remembered in any case. If it may have been a lookalike, and the packet then leaves as it entered, that block has unknown contents.
It is not accused: the witness does not track which other choices of lookalikes the NAT's translations would allow.
It came with the fix of [N750](N750-new-key-lets-held-packet-leave-twice.md), does not need it, and stayed when that was undone.

**Test.** `tests/bugs/verdicts/held_packet_still_leaves_twice.py --alike` and `Lookalikes.AForgottenPacketThatLeftChangedMayNotLeaveAsItEnteredToo`, whose last case now asks for doubt.

**Cost.** A digest is kept for 30 s for each such packet. An honest NAT that holds lookalikes for over 4 s, and translates only some, may get one more block in doubt.
