# H832: In capture files, a function can kill or misdirect a tenant's own ERSPAN packet, and it reads clean.

Status: open
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. What follows is from its report, and is not our own run. Its cause was only read.

captures.md, "The same tunnel at both ends": "Its headers are covered too." With ERSPAN in every capture, a function sets one packet's outer TTL to 1, spoils its checksum, or changes its id or session. All four read clean.
In plain GRE all four are tampered. Cause: the constructor of `Dissected` keeps no `Tunnel` for `Wrap::kMirror`. Fix: cover a mirror's headers if the entry has that mirror too.

**Test.** `tests/finds/field/mirror_tunnel_headers_uncovered.py`, which is expected to fail.
