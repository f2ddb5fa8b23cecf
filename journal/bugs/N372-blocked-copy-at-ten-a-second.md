# N372: in capture files, a blocked copy of a packet that repeats every 100 ms can read as a drop on the first link

Status: open

**Found by.** A developer (a model), with random traffic on the real programs, while fixing N267. It is older than that fix.

**How it showed.** The exit's clock need only be 1 ms behind the others'. Every packet is lined up with the right copy.

**Cause.** Not traced. The period is just the error that the verifier allows between two points. A hop may then take one copy for the next, though `spare_error` says that they do not overlap.

**Fix.** None.

**Test.** `Keepalives.Open_N372_OneOfTenASecondIsBlockedAndTheExitsClockIsALittleOff`.

**Cost.** None.
