# N266: in capture files, a NAT can be accused if TCP is merged on one side of it and split on the other, and resent bytes are inside it twice

Status: open

**Found by.** A developer (a model), with a tester's random traffic, while fixing N264.

**How it showed.** As `modify` and `drop`, in 4 of 387 runs.

**Cause.** The tie takes the share that begins nearest, though it may have another acknowledgement.

**Fix.** None yet.

**Test.** `BeforeANat.Open_N266_BytesAreInsideTwiceUnderOtherAcknowledgements`.

**Cost.** None.
