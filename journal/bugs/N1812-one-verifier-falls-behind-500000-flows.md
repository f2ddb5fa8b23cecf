# N1812: One verifier falls behind 500,000 flows

Status: open
Class: LATE

**Found by.** A developer (a model), with `bench failover` on a loaded machine. No test checks speed.

**How it showed.** Undisturbed, the slowest verdict took 15.5 s, and 1.7 s with 207f277. [The figures](../failover-on-the-counting-core.md).
In one more run, at idle priority, it took 18 s, about 2 of 11 million blocks had no verdict of their own, and 94 deeds gave only 52 `tampered` verdicts.

**By reading; the cause is not shown.** A `TapLink` has one pull in flight, with 3 to 24 fetched runs for a tenant. `pace_questions` halves that number when an answer takes 20 ms more than the round trip.
That time includes the answer's wait for the verifier's own thread, so a busy verifier takes the tap for slow. Here 64 chains share the allowance.

**Test.** None can show it in CI. It is a matter of packets a second on real cores. The simulator could be given a slow thread, but would then show the cause that we put in, which is not known to be the true one.

**Next.** Log the allowance and the queue of questions, then try a floor of 24. The limit keeps tenants apart, so we did not raise it unmeasured.
