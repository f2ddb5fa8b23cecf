# N711: after a pause, a witness took a packet for a copy that entered seconds after it left

Status: fixed

**Found by.** A developer (a model), in 42,000 simulated seeds from 10,000,001 at `506842e`. It was not shown on the real programs.

**How it showed.** Untouched keepalives read `modify` at a firewall whose witness had been paused (10007496, 10025936, 10038754). This was part of [N42](N42-untouched-traffic-in-the-simulator.md).

**Cause.** A witness that wakes may read all that entered before anything that left. Of identical packets it chose the first that nothing had overtaken. So when two packets had swapped places,
the slower one was taken for its next copy, a second later, and that overtook all in between. They were listed as blocked, and then returned.

**Fix.** A copy that entered more than 1 ms after the packet left is chosen only if no earlier one is waiting.

**Test.** `WitnessTest.APacketIsNotTakenForACopyThatEnteredAfterItLeft`. The seeds pass.

**Cost.** None.
