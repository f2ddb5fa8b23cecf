# N121: merged SCTP, or an IPv6 datagram that a guest leaves to its host to fragment, reads as tampering if it passes a witness whole and is cut later

Status: open

**Found by.** A developer (a model), while fixing F68.

**How it showed.** One tap logs the frame whole, and the next logs its pieces.

**Cause.** Linux chooses the id of such IPv6 fragments only as it cuts, and keeps the borders of SCTP packets where a program cannot read them.

**Fix.** At the tagger such a frame counts as missed, so it is `unverifiable` if it is cut before the first witness or never. Later taps must log it, or a link could inject such frames and buy excuses (F68).
Before that fix this case was `unverifiable` too. The build machine has no SCTP, so that part is from reading.

**Test.** `CuttingTest.Open_N121_AnIpv6DatagramThatIsLeftToTheHostToFragment`.

**Cost.** None.
