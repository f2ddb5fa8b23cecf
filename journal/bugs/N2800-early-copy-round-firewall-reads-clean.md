# N2800: A blocked packet that a link copies round its firewall reads clean, if the copy arrives before the firewall gets the packet.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 518afbab.

**How it showed.** verdicts.md says that a `reroute` "includes a packet that the function blocked", and that no block which may hold the packet is clean. No node failed.
A link copied 20 packets to the exit, and gave each to the firewall 100 ms later, which blocked it. 12 and 18 of their blocks read `clean` (2 runs), and the copies were strays: `inject` at `fw>exit`, with no `reroute` under `or`.
With a lead of 20 ms it was 14, and with 2 ms or none it was 0 (1 run each), though random runs met it with no added delay too. When the firewall got them first, all 20 were `reroute` (1 run). 27175e74 has it too (1 run).
This is not K3: both sightings are in the logs long before the verdict.

**Cause.** `Core::State::trace_strangers` shows each extra packet to the hops above once, in its own tick. The original is then still on the link before the firewall, so that link's `Copies` get the suspicion. It ends when the packet leaves the link, and the firewall's counter never hears of it.

**Fix.** A packet whose copy has come out below a function that may drop carries that with it, from hop to hop. The function that blocks it suspects it as if it had held it then, and the copy's finding waits for that.

**Cost.** In a tick with extra packets, one more pass over the packets inside each hop above such a function.

**Test.** `Excuses.N2800_*`, across a save. The tester's script passed on the real programs (one run).
