# N774: in capture files, an honest NAT that may drop is accused among keepalives of several connections

Status: fixed

**Found by.** A tester (a model). The last release has it too.

**How it showed.** Keepalives had IP id 0, and 5% of packets were blocked. 5 of 20 recordings had findings, of up to 291 packets.

**Cause.** As in N771. A keepalive whose own packet was not yet due was, it seems, tied to another connection's blocked one, which taught a wrong translation. That was not traced.

**Fix.** N771's. None of the 20 is now accused. With more connections some still are ([N822](N822-nat-among-many-keepalives.md)).

**Test.** `tests/bugs/captures/nat_firewall_keepalives_accused.py`.

**Cost.** See N771.
