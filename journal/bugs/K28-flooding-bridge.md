# K28: a bridge that floods a chain's first packets, or wiring that differs from the settings during a change, reads as tampering

Status: open

**Found by.** The project's own manual, which states it as a limit.

**How it showed.** With one bridge for all links, and no entry for the function's address, the first packets also reach the exit directly.

**Cause.** The findings are true. A copy of the packet has passed the exit's point without passing the function, which is what an attack on the links looks like.

**Fix.** None. We think that it is no bug: the requirements let links "copy or redirect any packet" only as the untrusted party, and promise 4 judges by the deed "whatever the motive". To forgive a
copy with the wrong Ethernet address would let a link leak packets to a receiver that listens to all. The guide says to give the bridge static entries.

**Review.** A second developer (a model), who wrote none of that code, agrees that it is no bug. The requirements name the "virtual switches between taps" as untrusted, and list copying and redirecting among their deeds.
A flooded frame really reaches the exit without its function, and a receiver that listens to all gets it. Promise 4 forbids only that jitter, lost state and ChainWitness's own troubles read as tampering, and this is none
of them. The same holds for wiring that differs from the settings: those packets did not pass the functions that the tenant was told they would.

A third, a reviewer (a model), agrees too. The taps see the same packets whether a bridge floods by habit or by malice, so no rule can forgive one and tell the other. If the wiring differs from the settings only because
ChainWitness is itself still applying a change, that is its own trouble, and such a finding would be a bug. The script does not show that.

**Test.** `tests/bugs/kernel/flooding_bridge_reads_as_tampering.py`.

**Cost.** None.
