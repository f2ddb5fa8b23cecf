# V305: Held frames fill their sender's socket, so a non-blocking one gets `EAGAIN`.

Status: fixed
Class: HARM

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** 490 and 1,315 of 200,001 datagrams were refused at a `tx` point.

**Cause.** A frame that waits itself stays charged to its socket. The usual buffer is full at 93 large datagrams, and a spell ended at 128.

**Fix.** Half of the socket's own buffer is one more room, against which the frame's real charge counts, also when it is parked. A trial assumed the default buffer, and left out trains. TCP is left out, since it is refused by what is unacknowledged.

**Cost.** Spells of such a sender end at 46 large datagrams. The script's chain was still 97% clean.

**Test.** `SentShapeTest.V305_*`, which fails without it. `tests/bugs/plane/hold_fills_the_senders_buffer.py` passed its one run; it has no mark, since the GoogleTest covers the fix. So did `--move 37`.
