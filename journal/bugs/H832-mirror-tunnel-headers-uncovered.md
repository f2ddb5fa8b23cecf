# H832: In capture files, a function can kill or misdirect a tenant's own ERSPAN packet, and it reads clean.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md, "The same tunnel at both ends": "Its headers are covered too." With ERSPAN in every capture, a function sets one packet's outer TTL to 1, spoils its checksum, or changes its id or session. All four read clean.
In plain GRE all four are tampered. Cause: the constructor of `Dissected` keeps no `Tunnel` for `Wrap::kMirror`. Fix: cover a mirror's headers if the entry has that mirror too.

**Fix.** The cause is as read. But to cover every mirror that both captures have would accuse a user whose switch mirrors two ports to one collector, with other sessions and sequence numbers. So a mirror is the traffic's own if a tenth of its frames have the same headers in both captures. Its headers, TTL and checksums are then covered. Otherwise `verify` names the difference as not judged.

**Cost.** A hop that changes the headers of over nine in ten such frames passes for a second session, as with any habit.

**Test.** `Around.H832_*`, which we did not run without the fix. The script that first showed the bug passes, with and without `--control`.

**Since.** That tenth caused [N2706](N2706-mirror-sessions-accused.md) and left [N2708](N2708-lone-erspan-packet-killed-clean.md). Their entries give today's rule.
