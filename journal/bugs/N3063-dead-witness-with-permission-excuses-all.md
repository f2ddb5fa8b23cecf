# N3063: While the witness of a selective function with `trailer` or `reject` is down, injections on the link that goes past it get no finding.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 74e59a0b.

**How it showed.** It is what is left of N2804: trouble must excuse "none that the selectors send another way". The function got only TCP, and was allowed `trailer`. While its witness was down, a link injected 20 UDP packets.
None got a finding (2 runs). Without the permission, all did (1 run). `reject` did as `trailer`, and the time read `tap_blind` (1 run). 518afbab has it too (1 run).

**Cause.** `makers_` went by `Rules::may_answer`, which any permission but `retag` set. And a verifier could not tell UDP from the ICMP that `reject` allows, since it sees no headers.

**Fix.** `trailer` lets a function make no packet. That also holds behind one blind instance of several. On a chain with a selective function, one more bit of the envelope says that the packet is ICMP, a reset or a link's own talk.
A blind function with `reject` or `link_talk` excuses only those, of what it does not get. One bit serves both permissions.

**Cost.** One keyed bit of the envelope on such chains, which leaves at least 32.

**Test.** `Selectors.N3063_*`, which also has an honest ICMP error from the blind function. The tester's script passed on the real programs (2 runs). We saw the test fail without the fix.

**Review of the tests,** by a second model. The new tests play the deleted script's case, and demand the same findings or more exact ones.
