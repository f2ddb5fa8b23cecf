# N7650: just after a count, an extra packet may be left out with a drop that the count has told

Status: fixed
Class: CLEAN

**Found by.** A developer (a model), in a sweep in simulated time for [N7300](N7300-starved-heir-leaves-deeds-untold.md).

**How it showed.** Four links did about 37 deeds in 24 s, through one or two counts and kills. In 2 of 1,200 seeds one extra packet had no finding, not even a sequel.
Both were the altered forms of changed packets, whose drops were told. An injection at that time should go the same way, which was not tried.

**Cause.** A count tells the drops of 0.2 s past its checkpoint, and the next core leaves those out. That core paired such a drop with an extra packet of about 3.3 s later on the same link, which the count had not yet told.
It called the two a `modify`, and left that out whole.

**Fix.** Such a `modify` or `reroute` is told as a sequel.

**Tried first.** The same at every hop. At a function that may drop, the count has told the extra half, so a firewall was told of 61 injections for 60 (`LateFirewall.N5100_*`). There the finding is still left out.

**The price.** A packet that is changed within those 0.2 s gets one more sequel. It adds to no count of deeds.

**Test.** `WholeAccount.N7650_*`. Both its seeds failed without the fix.
