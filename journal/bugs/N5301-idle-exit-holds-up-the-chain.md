# N5301: When a server's last guest stops, the chain's verdicts are 3 s late and `status` says `stuck`.

Status: fixed
Class: LATE

**Found by.** `bench cloud`, five times in five minutes (seed 7). Each cost 150 to 1,600 packets their timeliness.

**Cause.** A packet is lost 400 ms after later ones have overtaken it on the way to *each* instance below. Nothing comes out at an idle server, so every drop on the link to the guests waited 3 s, and the tagger's later rounds waited behind it.
With many servers one is always idle.

**Rule.** On a switched link to the exit, one instance is enough once the packet has been inside for 0.8 s. [bench-cloud.md](../bench-cloud.md#an-idle-server) has the options, and what this one costs.

**Test.** `Excuses.N5301_*`, which also shows the old wait, and `Switched.N5301_*`.
