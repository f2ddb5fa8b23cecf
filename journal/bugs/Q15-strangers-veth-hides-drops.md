# Q15: A stranger's veth with a stopped guest's name hides the drops of the chain's other guests.

Status: open
Class: CLEAN

**Found by.** A model that tested the real programs of 0.7.0, and had written none of them. Its figures are not our runs. 0 of 20 drops were told.

**Cause.** Such a veth may be the guest's own with a new address, so the port is blind ([N4606](N4606-port-changes-before-it-is-seen.md)). A blind port blinded its whole side.

**Fix.** It is still blind, and `status` says so until its row is deleted. But [its lapse is its own](../port-doubts.md).

**What is left.** It still hides them wherever [N5303](N5303-a-missed-frame-doubts-the-whole-side.md) is left, as on a routed link or without `mac own`. `PortDoubts.Open_N5303_*` shows the latter.

**Test.** `PortsTest.N5303_EachOfAPortsLapsesNamesItsGuest`, `PortDoubts.N5303_*`, and `tests/bugs/cloud/strangers_veth_hides_a_chains_drops.py`.
The script has no mark, since it was not run 20 times under load.
