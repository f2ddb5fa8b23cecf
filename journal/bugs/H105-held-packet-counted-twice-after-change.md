# H105: A packet that a link holds across a new permission or a second new key is counted as a drop and again as an injection.

Status: open
Class: WRONG

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

- **Promise.** verdicts.md: "A dropped packet that turns up within 30 s is not also an injection", and "no packet is counted twice".
- **Seen.** A link holds a packet for 14 s. With a new permission or two new keys between, it is `drop 1` and `inject 1`. After the keys the injection has no `or` list.
- **Cause.** `Recovery::start_anew` and `Recovery::rename` (`verify/recover/recovery.cc`) note the forgetting only at hops with `may_drop`, though links lose their lost names too.
- **Runs.** 3 of 3. 207f277 has it only for the two keys.
- **Fix.** Note it also at each hop that had a packet missing in the last 30 s, so that the second trace is a sequel.

**Test.** `tests/finds/core/held_packet_counted_twice_after_change.py`, which is expected to fail.
