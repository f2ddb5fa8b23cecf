# N3000: A function that let nothing out after its witness's stall had the held packets counted as blocked by policy.

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), with `CW_HISTORIES=10 build/verify_tests`. It was not tried on the real programs.

**How it showed.** A stalled witness held a packet for seconds. Its firewall then kept it, and let nothing else out, so it may have stopped. The block read `intact` with a policy drop, and not `function_silent`.

**Cause.** Any exit since the packet came to the witness counted as a sign of life, also one from before the function was given the packet.

**Fix.** An exit counts only if it is at most 600 ms before the latest time at which the witness passed the packet on. That allows for whole runs and for clocks.

**Cost.** A packet that is blocked around a stall, on a chain that is then idle, is of unknown contents.

**Test.** `Firewall.N3000_*` and `OneHistory.N3000_*`.
