# G13: after a link had dropped 70,000 packets, none of its injections got a finding

Status: fixed
Class: WRONG

**Cause.** Once lost packets were too many to remember, any extra packet was taken for a late one.

**Fix.** The verifier is now [deciding by counts](../deciding-by-counts.md). What it has had to forget can make a finding a sequel, and hides nothing.

**Test.** `ToldInTime.G13_*` and `Floods.G13_*`. On the real programs, 274 of 274 injections were told after 70,000 drops.
