# K28: a bridge that floods a chain's first packets, or wiring that differs from the settings during a change, reads as tampering

Status: not a bug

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

A fourth, also a model, judged it against the brief, and agrees. Its first paragraph wants a tenant told when packets were "injected or sent around a function". "Who is trusted" says that "the links and virtual switches between taps are
not trusted: they may read, drop, alter, copy, delay or redirect any packet". A count at the exit's port shows that the findings are exactly the copies that the bridge made.

That reviewer also tried the third's doubt on the real programs. A function was removed, and unwired a second after the command returned, while the verifier, a tap, or several of them were paused (ten runs), or their whole server
was cut off from the ledgers (two). None read `reroute`: a time under old settings is `unverifiable`. Inserting a function was not tried.

**Test.** `tests/bugs/kernel/flooding_bridge_reads_as_tampering.py` wants each flooded copy told, and nothing else. `removed_function_reads_as_reroute.py` has the server that is cut off.

**Cost.** None.
