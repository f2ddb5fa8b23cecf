# N461: in capture files, a NAT that cuts TCP can be accused of drops after a packet of its own, if bytes without IPv4 ids are sent again

Status: fixed

**Found by.** A developer (a model), while fixing N266.

**How it showed.** One packet of the NAT's own, and then 400 IPv6 frames of which a fifth are sent again: a `drop` or two at the NAT or on the link after it, in 4 of 12 recordings.

**Cause.** The search for that packet's tie puts all that has been read inside the function, and nothing takes it out again. A piece is then tied to a whole segment that was sent later.
A function with `normalize` always has that much inside; it was not tried.

**Fix.** In three steps. The next capture now tells such segments apart by the clock of the capture that they left in, and not by the time of the packet that they were tied to. That took the recordings accused from 11 to 4.
For the rest, `Interior` was made to pass over packets that are not yet due while an earlier one fits. No recording was then accused, but an altered packet could read clean (N770), so that was undone.

Now TCP data goes inside only when it is due, or as far as a leaving segment's own bytes. That ends it for `nat`, and for `normalize`, which was accused even with no packet of its own.
That left frames whose own sequence number says nothing: a normalizer's data, TCP in fragments, resets and ICMP errors. For those, a second `Interior` holds all that has been read. It only says how far the first must be filled,
and a packet of the function's own then fills it no further.

**Test.** `BeforeANat.N461_*`, and `ANormalizersSegmentsAreFoundAfterItsClockStepsBack`.

**Cost.** One more search for a TCP segment that has copies. From a function's first such frame that is not due, the packets that have been read are indexed twice. Not measured.
