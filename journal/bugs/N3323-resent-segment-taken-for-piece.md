# N3323: In merged captures, the link after a NAT or normalizer is accused if a segment was sent again.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), with a tester's generator of honest chains, on the real programs. It was 3 of the 5 chains in 3,600 that [N3321](N3321-short-merged-frame.md) and N3322 left accused.

**Cause.** A frame that a function had joined is divided into its packets again, and their IPv4 ids are guessed. If those packets were merged themselves, the guess is wrong. The same bytes, sent again 20 ms later, then fitted a piece better.

**Fix.** A guessed id counts neither for nor against a packet, so the clock decides.

**Cost.** None known.

**Test.** `ResentRecuts.N3323_*`. We did not run it without the fix; it is cut down from a chain that failed.
