# N6104: On a CPU with a busy backlog, a fence could be through before a veth's ring had its turn, so that another CPU overfilled the ring.

Status: fixed
Class: HARM

**Found by.** A developer (a model). `SlowCpuGatesTest.H414_N2320_*` lost about 110 packets in 2 of 34 runs of eba5e3e6 beside five others, and in 1 of 57 of later code.

**Cause.** A fence goes round the backlog 8 times, and once more for each packet that may be in a ring, since the two take turns. But a turn of the backlog is 64 packets. If it comes first, a small spell's fence ends within it.
The ring then still belongs to that CPU, and senders no longer wait ([N2320](N2320-release-on-several-cpus-overflows-ring.md)).

**Fix.** Where there is such a ring, a fence goes round 64 times more. With one packet circling in each CPU's backlog, that test failed 2 of 2 runs before, and passed 3 of 3 after. It may cost such hosts some 50 µs a spell, which was not timed.

**Test.** That one, which shows it only with a busy backlog. Nothing in the suite makes one.
