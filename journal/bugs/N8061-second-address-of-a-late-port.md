# N8061: A late port whose guest uses a second Ethernet address accuses honest links.

Status: fixed
Class: WRONG

**Found by.** A model that tested the real programs after the fix of [N5303](N5303-a-missed-frame-doubts-the-whole-side.md), before its release. Its figures are not our runs. Two runs had 51 and 55 `inject`, which is critical, and as many `drop`. 0.7.0 had none.

**Cause.** A port's lapse covered an address that its row lacks only if no tap had logged that lately. But a guest's own second address has been logged, at that very port.

**Rule** (`verify/recover/port_doubts.cc`). A logged address counts as a neighbour's only if every set at the exits has `mac own`, since only then must a row list all its guest's addresses. Otherwise the lapse excuses any packet up to its count, as in 0.7.0, but still spoils no other block.

**Not built.** A tap could learn each port's addresses from its frames. But the exit would learn neighbours' from floods, and a guest that starts on another server would have none.

**Cost.** N5303 and Q15 are open for sets without `mac own`.

**Test.** `PortDoubts.N8061_*`, and `tests/bugs/cloud/second_address_of_late_port_reads_drop.py`. The script has no mark, since it was not run 20 times under load.
The other tests of `PortDoubts` now have `mac own`, and `Open_N5303_*` keeps the case without it.
