# N4690: On a chain with a way back or selectors, a forged or altered packet that is lost further down is told as a reroute.

Status: fixed
Class: WRONG

**Found by.** `bench cloud`, in three of four runs of 40 s.

**How it showed.** The first link forged or altered a packet for a guest that had just stopped, so the last link then dropped it. The verdict said `reroute at fw`, twice with no `or`. Nothing had gone round the firewall, and the injection had no finding.

**Cause.** Since [H210](H210-unselected-packet-names-no-place.md), a packet that is missing on a link which skips a function is paired with the same bytes turning up at that function. The way back skips the forward legs, so its last link is such a link. The rule also took a packet that had come *out* of that function, and so paired a forgery's loss with its own arrival.

**Rule.** A link can have led a packet to a skipped function only if the packet entered the link above that function. One that the link loops back into the function that it left is a `drop` and an `inject`, as on a plain chain.

**Test.** `Excuses.N4690_*`, seen to fail without the fix.
