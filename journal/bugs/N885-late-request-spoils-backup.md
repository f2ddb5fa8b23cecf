# N885: a late request makes `backup` write a file that cannot be restored

Status: fixed

**Found by.** A tester (a model), on the real programs.

**How it showed.** A request for a group's first piece stalled at one gateway, was repeated at another, and then arrived after all. `backup` exited 0, and `restore` found no whole copy of group 0.

**Cause.** Each request for the first piece begins the copy anew, at a later moment. Only `restore` checked that all pieces are of one moment.

**Fix.** `backup` checks it too, and begins the group again.

**Test.** `tests/bugs/operator/late_request_spoils_backup.py`.

**Cost.** None.
