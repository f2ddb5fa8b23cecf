# N424: in capture files, the block of a rerouted or dropped packet can be clean, among identical packets a few milliseconds apart

Status: fixed

**Found by.** A tester (a model), with random traffic on the real programs (seed 100002). It is older than N267's fix.

**How it showed.** The `reroute` is found. But if the packet is the first of its block, that block is clean in a third to a half of the runs. It takes no stall, and only 0.2 ms of jitter.
A developer (a model) also saw it without `--entry`, for a drop on the first link, which then has no finding. It is seen more often since N345's fix, mostly where the earlier program accused honest packets.

**Cause.** As in N370: a neighbouring copy is taken for the missing one. Among copies under 10 ms apart, each is on time for the next one's arrival.
Without `--entry`, a run that lacks its last packet takes the next run's first.

**Fix.** N370's. Without `--entry`, a stretch of the first capture that lacks a run's count or its last packet harms every batch of copies that it touches.
Going by the count alone missed a last packet that was altered.

**Test.** `tests/bugs/captures/rerouted_copys_block_clean.py` and `random_copies.py`.

**Cost.** See N370.
