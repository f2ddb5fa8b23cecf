# N887: an inline tap cannot restart on a read-only disk

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A tap's disk turned read-only, as ext4's does after an error, and the tap restarted. It exited, and none of 600 packets arrived, though its cache and certificate could be read.

**Cause.** It opened its lock file for writing.

**Fix.** On a read-only disk it opens that file for reading, which is enough for the lock. It does not always do so, since NFS locks only a file that is open for writing.

**Test.** `tests/bugs/operator/read_only_disk_stops_tap.py`.

**Cost.** None.
