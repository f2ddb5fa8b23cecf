# H628: After an inline tap's machine is replaced under the same host name, the tap before it sends to the old address for up to 30 s, and the link is accused of the loss.

Status: open
Class: HARM

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise:** inline-taps.md: "To replace its machine, give the new one the same address or host name." Promise 4.
- **What happens:** from 3 s after the new exit is healthy, 6,946 of 9,001 packets are lost, and all are told as dropped.
- **Cause:** a tap looks a next hop up again only after 30 s (`kRefresh`, src/tapd/next_hops.cc). The manual does not say so.
- **Runs:** 2 of 2, and once in another form. 207f277 has it.
- **Fix:** look the name up every second or so, or when the next tap starts anew.

**Test.** `tests/finds/operators/replaced_machine_by_name_loses_packets.py`, which is expected to fail.
