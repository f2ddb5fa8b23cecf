# V410: A port reads `watched` while `status` says that its tap is not watching it.

Status: fixed
Class: WRONG

**Found by.** A model that tested ports on the real programs of 0.7.0, and had written none of them. Its figures are not our runs.

**Cause.** A port's state knew only whether the program was attached. Bypasses were kept by side.

**Fix.** They are kept by interface, and that port is `blind` for as long as `status` says so. So is every port whose row the cluster has yet to confirm.

**Test.** `PortsTest.V410_*`, and `tests/bugs/cloud/bypassed_port_reads_watched.py`.
The script has no mark, since it was not run 20 times under load.
