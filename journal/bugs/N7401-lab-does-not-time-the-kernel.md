# N7401: the lab did not time a packet between its stages, and once objected to ten drops

Status: fixed
Class: TEST

**Found by.** A developer (a model), in [a rehearsal of the whole fleet](../fleet-with-faults.md), on a machine of 25 servers that was three quarters busy.

**How it showed.** Ten packets of one chain read `drop at tagger>firewall`. The lab had delivered them, and knew of no hold. They were in the chain's last block, and its machine's readers were 4.2 s behind just then, after its guests' devices were deleted.

**Cause.** Not known, so the class is a guess. `drop` means lost or late. The lab timed each packet's stay at its own stages, but not the kernel's part between two, where a CPU that stalls keeps it.
So it could not tell a true finding of this kind from a false one.

**Fix.** It now times that part too. A packet that takes over 350 ms there is a slip, and the run counts it as `late_in_transit`. The whole fleet's run had 49,367 such packets, so they do occur. That these ten were among their kind is not proven.
It holds only for taps in the kernel, and only past the tagger, so no hold of ours is excused.

**Test.** `Station.N7401_*`.
