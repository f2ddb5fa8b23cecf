# N2640: A `reset-operator-token` that was interrupted takes effect later, and ends a token that was confirmed since.

Status: fixed
Class: LOSS

**Found by.** A tester (a model), on the real programs of d532ee2e.

**How it showed.** operations.md: a change whose client hung up "is never made after a change that you begin later".
The command hung on a ledger machine that was cut off, and got Ctrl-C. The same command on another machine exited 0, and its token worked. When the link was mended 20 s later, that token got 401 and the abandoned one 200.
It showed in 6 of 6 runs, one of them with SIGTERM. The control, in which the first command runs until it fails, passed once.

**Cause.** Only read. `reset_operator_token` leaves a file in the state of the node, and removes it only when its own wait ends. `take_token_resets` submits whatever file it finds, for good, each time as a new command. The file says neither when it was left nor which token it replaces.

**What closed it.** The command holds a lock while it waits, and the node sends the reset in its turn only while that is held.

**Test.** `TokenReset.N2640_*`. We saw it fail without the fix. The tester's script passes.
