# F102: a fast NAT gives false `modify`, and takes 1.1 GB

Status: fixed

**Found by.** A review of release 9bb1a7a by a model, before this round; its figures are not our runs.

**How it showed.** 6 s of honest traffic at 290 Mbit/s through a NAT with a mirrored input gave 23,712 `modify`.

**Cause.** Each translated packet's original was kept whole for 10 s, only to see a link undo the change. That filled
the 256 MiB of originals, no more were read, and frames matched nothing.

**Fix.** Only a key and a time are kept of such an original. Once half the room is used, lost packets are kept for 400
ms, and the points that lag are run forward, since what they make of an original is far smaller. If a frame that needs
matching still finds the room full, `verify` stops and names the cause.

**Test.** `tests/bugs/captures/fast_nat_accused.py`. The review's memory script now measures 98 MB. The refusal has no
test.

**Cost.** A gap of over 256 MiB between unlike captures can be an error.
