# G35: a lasting bypass was first told after 4 s

Status: fixed
Class: LATE

**Cause.** With nothing to overtake them, the packets were missed only after 3 s.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). A packet that turns up below a link which still owes it is a reroute after 600 ms, and the next ones at once.

**Test.** `ToldInTime.G35_*`: in the simulator, at 3 to 500 packets/s, the finding is saved after 0.75 to 1.65 s.
