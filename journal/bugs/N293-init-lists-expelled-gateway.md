# N293: the next `init` listed an expelled gateway again, and the operator's token was sent to it

Status: fixed

**Found by.** A tester (a model), on the real programs. Its figures are not our own runs.

**How it showed.** After `server expel` and an `init` that added a gateway in its place, every command sent the token to the
expelled machine, even a token that had just been rotated. `node remove` never took a gateway off the list.

**Cause.** The fix of F39 edited the list, and each set-up wrote it anew from the settings.

**Fix.** Both commands leave a mark in the data folder's `barred-gateways`, which each set-up heeds and `server admit` lifts. A
mark names the server, so a gateway that moves to another is listed there.

Set-up cannot ask the cluster instead, since it must work while that is down. So a command that is run from another folder leaves
the set-up folder's list as it is, and the manual says where to run it.

**Test.** `Fixed_N293_init_lists_expelled_gateway`, with and without `--remove`.

**Cost.** One more file, and one or two more requests for `node remove`.
