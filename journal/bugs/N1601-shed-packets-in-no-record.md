# N1601: a few packets of a shed chain lay in no block and no record

Status: open
Class: WRONG

**Found by.** The fleet's second rehearsal, once, on one of its machines.

**How it showed.** The checker gave `block_skipped` for 76 packets of a busy chain. The four that it kept all left in the same microsecond, 8 s after their zone was joined again.
The chain had moved to another machine's verifier meanwhile. Records rightly covered 1.56 million other packets that this machine's taggers passed unlogged. Nothing shows that harm read clean.

**Cause.** Not known. The run kept no verdicts, and it has not been repeated. From reading the code, the likeliest is that a record's edge fell short by under a millisecond.
`LostTime::add` places a lapse by one measurement of the tap's clock, and drops that measurement's error. `Strays` then dates it by a round that was placed with another, and allows only for the present error.
The two differ most for a distant verifier with a backlog. The checker allows 100 us. A packet that was counted outside its lapse's time would look the same, though we found no way for that in `Reader::tell_count`.

**Fix.** None. First run `bench overload --verifier-pool 2 --verdict-log FILE` with slow pulls, and see how far such packets lie from a record. If it is the edge, widen a record by both errors.

**Test.** None.
