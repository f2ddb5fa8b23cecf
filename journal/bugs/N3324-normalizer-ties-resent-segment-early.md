# N3324: In merged captures, an honest NAT behind a normalizer can be accused if a segment was sent again.

Status: fixed
Class: WRONG

**Found by.** A developer (a model), with a tester's generator of honest chains, on the real programs: 2 of 3,600 chains. 73ce32a2 accuses them too.

**How it showed.** One or two `modify` at the NAT. The normalizer cuts a merged frame, one of whose segments is sent again 20 ms later, and the NAT's captures hold the pieces merged.

**Cause.** The piece is tied to the later segment, which equals it whole and was put inside early. So the two change places in time. The NAT's merged frame then uses up the wrong one, and the other seems to have another IP id.
One more chain, with no resending, had its first shifted frames accused at the normalizer. We did not trace that.

**Fix.** A due packet that has begun to leave a normalizer comes before a repeat that equals its next piece (`Interior::leave`). Live witnesses see packets in their true order, and skip this.
The generator's third chain was not kept, so we could not run it again.

**Test.** `ResentRecuts.N3324_*`, which was the expected failure.
