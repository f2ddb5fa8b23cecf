# N6: junk at a kernel tap's unused UDP port excuses a link's drops

Status: fixed

**Found by.** A tester (a model), in this round's first session.

**How it showed.** Junk filled a paused exit's inline socket. None of 20 drops was told, though its ring had missed nothing.

**Cause.** A socket's overflow names no chain, and so counted for all.

**Fix.** A lapse that names no chain does not count at a point that is in the kernel, in the verifier or in a witness's doubts about what its function dropped.

**Test.** `tests/bugs/kernel/socket_overflow_excuses_kernel_chain.py`, which tells 0 of 20 drops on `9bb1a7a`, and `LapseLog.ASocketsOverflowIsNothingThatAChainInTheKernelMissed`.

**Cost.** None.
