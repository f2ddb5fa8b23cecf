# N372: in capture files, a blocked copy of a packet that repeats every 100 ms can read as a drop on the first link

Status: fixed

**Found by.** A developer (a model), with random traffic on the real programs, while fixing N267. It is older than that fix.

**How it showed.** The exit's clock need only be 1 ms behind the others'. Every packet is lined up with the right copy.

**Cause.** Not traced. The period is just the error that the verifier allows between two points. A hop may then take one copy for the next, though `spare_error` says that they do not overlap.

**Fix.** N371's: the counts on the first link agree, so it has no finding. Why the verifier took one copy for the next was not traced.

**Test.** `Keepalives.OneOfTenASecondIsBlockedAndTheExitsClockIsALittleOff`.

**Cost.** That block is unknown.
