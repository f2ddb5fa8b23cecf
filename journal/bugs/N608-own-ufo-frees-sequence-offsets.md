# N608: a function's own UFO frame let it change a stream's sequence offset

Status: fixed

**Found by.** A tester (a model), on the real programs. It is a regression from N242's fix.

**How it showed.** A function with `may_send` and `normalize` sent one IPv6 UFO frame, and then stopped shifting a TCP stream. The stream read clean.

**Cause.** Uncut frames were counted among the unlogged packets that may have been SYNs. Each of those frees two connections' offsets.

**Fix.** They are not counted there: a merged frame opens no connection.

**Test.** `tests/bugs/kernel/own_ufo_frees_sequence_offsets.py`, `LapseLog.AnUncutFrameIsNoStartOfAConnectionThatWentUnseen`.

**Cost.** None.
