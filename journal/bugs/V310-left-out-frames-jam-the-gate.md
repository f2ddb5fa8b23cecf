# V310: Frames that `select` leaves out run the gate.

Status: fixed
Class: CAUTIOUS

**Found by.** A tester (a model), on the real programs. The figures of how it showed are that model's, not our own runs.

**How it showed.** A chain of 500 packets/s was 95% clean alone, and never beside 5,000 that it left out. Those were held too.

**Cause.** Each frame of a plain point drew symbols, but the verifier replays the gate from the log, which has only selected ones.

**Fix.** Only frames that the log will have run the gate. Others wait only behind their own connection. For that the kernel now also tries `handshake`, and the exceptions that a witness cannot use.
It still cannot try IPv6 extension headers, frames that are not IP, or over 96 terms. Those run the gate, which can cost their own chain bits.

**Cost.** A tagger tries the terms once more for each frame of a chain that has selectors. Other chains pay one comparison.

**Test.** `ShapeTest.V310_*`, which fail without it. `tests/bugs/plane/left_out_frames_jam_the_gate.py` passed its one run; it has no mark, since the GoogleTest covers the fix. 94% were clean, and the rest was its last second.
