# N2964: On a starved server, a witness's pause under a bulk transfer can cost the chain 20 s as `tap_blind` at every tap.

Status: open
Class: CAUTIOUS

**Found by.** `KernelTapsInNamespaces`, in one run of CI on a machine with a load of 75.

**How it showed.** "Waited a minute for a verdict on every packet". With eight copies of `lab/netns/watched.sh` on two cores, all eight failed so at the first overflow, and so did all eight on 518afbab. Three copies on four cores passed.
In the run that we read, the tagger had counted 76,428 packets and the blocks held 17,817. Records at all five taps covered the time, so nothing was vouched for.

**Cause.** Not traced. It looks like a skipped backlog, as in K58, though four of those taps were never blind.

**Test.** None shows it on a quiet machine.
