# V414: What a booting machine's tap device got before a late exit attached reads `drop`.

Status: fixed
Class: WRONG

**Found by.** Two models, as R802 and V414, on the real programs of 0.7.0.

**Cause.** A tap device counts a frame only as its guest reads it. The tap took a count of zero for proof that nothing had passed, both at the birth and while it waited for Linux's lock. The audit told of the frames once they were read, after their verdict.

**Rule** (`kernel/watcher_births.cc`). If a tap device was running before the program came, its ring may hold frames. The qdisc that Linux gave it says how many. Without that, as under libvirt, the bound is the ring's size, times a merged frame's packets if the guest takes such.
The lapse is [that port's own](../port-doubts.md). No guest has had those frames yet, so it leaves no record unless a packet is missing. While the keeper waits for the lock, such a device holds the log back for 0.2 s, and then gets a lapse with no bound.

We first meant to give the whole side a doubt, as the reviewer proposed. But libvirt brings a device up at once, so nearly every start would have hidden all of the chain's drops for 3 s.

**Cost.** One to three more questions to Linux after each attachment at `tx`. In a count, and in edition 5, the lapse excuses any guest's drops, up to its bound.

**Test.** `PortsTest.R802_*`, `KeeperTest.R802_*`, and `tests/bugs/cloud/booting_guests_packets_read_drop.py`.
The first replaces `FramesThatWaitedForANewGuestAreALapseWhenItReadsThem`, which asserted the bug. `KeeperTest.N5304_*` asked for no lapse at all, and now allows this one.
The script has no mark, since it was not run 20 times under load.
