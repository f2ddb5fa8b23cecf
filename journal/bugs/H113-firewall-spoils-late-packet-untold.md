# H113: A firewall that holds a packet for a second can let it out with a wrong checksum or a TTL of 1, and nothing is told.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: a good checksum turned bad, or a TTL turned to 1, is `modify`. deciding.md: for a blocked packet "that is later let go and harmed ... The deed is told as a stray." K3 also says that it is told.
- **Seen.** The firewall holds a packet for 1 s, and lets it out with a TTL of 1 or a wrong checksum. It passes the next function and the exit. No finding, no stray, and every block is clean. So too with a TTL lowered to 2, which the next function takes to 1.
- **Cause.** `Counter::leave` can set `harmed` only if the packet's class is still inside. For a recalled name it never looks at the exit's health, though `unwell_` is kept for just that.
- **Runs.** 4 of 4. 207f277 has it too.
- **Fix.** At a function, a recalled exit that is dead or spoilt, and not in `unwell_`, is harmed.

**Test.** `tests/finds/core/firewall_spoils_late_packet_untold.py`, which is expected to fail.
