# F113: A finding behind a NAT is named by its translated connection, if the NAT's witness missed that connection or the verifier has changed since

Status: fixed

**Found by.** A tester (a model).

**How it showed.** A link replayed a packet, and its connection had sent nothing in the 0.4 s before.

**Cause.** The verifier undid a translation only by the ties of that time. A table of 30 s of translations helped, but no checkpoint could hold it, so the name depended on who verified.

**Fix.** The table is gone. What a link adds is always named as it appeared there, and every other packet as it was sent.

**Test.** `BehindANat.F113_*`.
