# N169: an ACK that a kernel witness saw leave before it saw it enter could read `inject`

Status: fixed

**Found by.** A developer (a model), in simulated seed 2006540 of [N42](N42-untouched-traffic-in-the-simulator.md).

**How it showed.** At a firewall without permissions, untouched packets were listed as blocked, and their leaving was an `inject` that `normalize` would explain.

**Cause.** The witness was keeping copies, to give hints. It likened the packet to another ACK of its connection, ticked that one off, and did not wait
for the packet's own entry.

**Fix.** It waits for that too, as it does when it keeps no copies.

**Test.** `WitnessTest.AnAcknowledgementThatIsSeenLeavingFirstIsNotBlocked`. The seed plays out otherwise on today's code, so it was not rerun.

**Cost.** None.
