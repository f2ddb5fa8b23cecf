# N2922: When a flood makes a tap's ring grow, its CPU runs nothing else for up to 0.7 s.

Status: fixed
Class: CAUTIOUS

**Found by.** A developer (a model), by printing each look of the shedders in `bench overload`.

**How it showed.** As the flood began, all five taps and their verifier stood still for 0.8, 1.4 and 0.6 s. The rings overflowed, and all tenants lost records.

**Cause.** The large ring was one map of 256 MiB, and this kernel does not interrupt the making of one. By itself that took 16 to 707 ms on our virtual machine, and another thread on that CPU waited as long.

**Fix.** Each bank of 8 MiB is a map, and a thread of the lowest priority makes them.

**Test.** `WatcherTest.N2922_*`, which failed without the fix. It counts the maps, since no test may check speed.

**Cost.** On a busy CPU the ring grows later.
