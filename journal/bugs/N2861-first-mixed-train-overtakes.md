# N2861: A connection's first train of several chains passed its held frames, if it came on another CPU.

Status: fixed
Class: HARM

**Found by.** A developer (a model), reading the code for [N2581](N2581-busy-server-wrong-verdicts.md).

**How it showed.** In a test of the kernel programs, at both kinds of point. It was not run in a cluster.

**Cause.** A held frame is noted under its connection and chain, or under its connection alone once its chain shares trains. The first mixed train looked only for the second kind of note.

**Fix.** A frame of chains that mix first waits for its connection's frames in the queues that such chains have on other CPUs.

**Cost.** That train's CPU may wait for the rest of one spell.

**Test.** `TrainTest.N2861_*`.
