# R802: A new guest's first packets read `drop`, though all arrive.

Status: open
Class: WRONG

**Found by.** Two models, as R802 and V414, on the real programs of 0.7.0.

**Cause.** A tap device counts a frame only as its guest reads it. The tap took a count of zero for proof that nothing had passed, both at the birth and while it waited for Linux's lock. The audit told of the frames once they were read, after their verdict.

**Rule** (`kernel/watcher_births.cc`). If a tap device was running before the program came, its ring may hold frames. The qdisc that Linux gave it says how many. Without that, as under libvirt, the bound is the ring's size, times a merged frame's packets if the guest takes such.
The lapse is [that port's own](../port-doubts.md). No guest has had those frames yet, so it leaves no record unless a packet is missing. While the keeper waits for the lock, such a device holds the log back for 0.2 s, and then gets a lapse with no bound.

We first meant to give the whole side a doubt, as the reviewer proposed. But libvirt brings a device up at once, so nearly every start would have hidden all of the chain's drops for 3 s.

**Cost.** One to three more questions to Linux after each attachment at `tx`.

**What is left.** On a routed link, in a count and in edition 5 the bug stands as in 0.7.0. So it does for a packet to an address that the row lacks, in a set without `mac own`. We tried the lapse there too, and it hid the neighbours' drops at each start ([N8060](N8060-quiet-starts-hide-drops.md)).
`PortsTest.Open_R802_*` is expected to fail. A fix needs the true number of frames, or a packet's receiver by something other than its Ethernet address.

**Test.** `PortsTest.R802_*`, `KeeperTest.R802_*`, and `tests/bugs/cloud/booting_guests_packets_read_drop.py`.
The first replaces `FramesThatWaitedForANewGuestAreALapseWhenItReadsThem`, which asserted the bug. `KeeperTest.N5304_*` asked for no lapse at all, and now allows this one.
The script has no mark, since it was not run 20 times under load.
