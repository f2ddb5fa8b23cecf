# H111: Draining a verifier 40 s after a kernel chain began lets a firewall that blocks nothing alter packets with no finding, past the 33 s that the manual allows.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: `late_or_injected` lasts "for 33 s after a chain begins in the kernel or a tap has trouble, or after a move of a chain that blocks thousands of packets in 30 s".
- **Seen.** Taps in the kernel, 500 packets a second, none blocked. The verifier is drained about 40 s after the chain began. Ten packets altered at about 45 to 54 s get no finding. Their blocks are unknown.
- **Cause.** The names of all that passed in the first 33 s are kept for 33 s more. `Counter::shed_copy` leaves them out of the checkpoint, and `Counter::shed` then excuses any extra packet until 30 s after the last.
- **Runs.** 3 of 3. 207f277 tells all ten.
- **Fix.** Once the forgetting has ended with no stranger, drop the names that were recalled only in case of a twin. Or save them as a filter, so that new bytes are still an injection.

**Test.** `tests/finds/core/move_doubles_firewall_excuse.py`, which is expected to fail.
