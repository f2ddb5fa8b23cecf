# K28: a bridge that floods a chain's first packets, or wiring that differs from the settings during a change, reads as tampering

Status: open

**Found by.** The project's own manual, which states it as a limit.

**How it showed.** With one bridge for all links, and no entry for the function's address, the first packets also reach the exit directly.

**Cause.** The findings are true. A copy of the packet has passed the exit's point without passing the function, which is what an attack on the links looks like.

**Fix.** None. We think that it is no bug: the requirements let links "copy or redirect any packet" only as the untrusted party, and promise 4 judges by the deed "whatever the motive". To forgive a
copy with the wrong Ethernet address would let a link leak packets to a receiver that listens to all. The guide says to give the bridge static entries. Nobody has agreed to this argument yet.

**Test.** `tests/bugs/kernel/flooding_bridge_reads_as_tampering.py`.

**Cost.** None.
