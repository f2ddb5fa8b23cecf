# N820: in capture files, a NAT that gives a packet the port of a lookalike just behind it can be accused, or drop that one and have its block read clean

Status: open

**Found by.** A tester (a model), on the real program. [N771](N771-dropped-query-behind-nat.md)'s fix caused it.

**How it showed.** A NAT gave one host port 1024, and another host sent the same bytes, with IP id 0, from its own port 1024, 5 ms later. If the NAT dropped the second, its block read clean and the first one's `tampered`.
If it dropped nothing, it was told of a `drop` and an `inject`.

**Cause.** From reading: the fix enters packets up to 10 ms early, and `Interior::weigh` ranks an equal source port above order.

**Fix.** None was tried, for lack of time. N771's fix stays, since the old bug was worse: it needed no coincidence of ports, and vouched for 7 of 10 dropped queries. A next try could rank a packet that is not yet due below
any that is, unless that one is stale, or leave both in doubt.

**Test.** `tests/bugs/captures/nat_dropped_later_lookalike_clean.py` and `nat_port_of_later_lookalike_accused.py`, expected to fail.

**Cost.** None yet.
