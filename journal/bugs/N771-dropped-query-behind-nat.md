# N771: in capture files, a query that a NAT dropped can read clean among queries that differ only in their port

Status: open

**Found by.** A tester (a model), with N770. The last release has it too.

**How it showed.** The NAT drops one such query and sends nothing of its own. The run exits 1, but the query's block is vouched for in 7 of 10 recordings, and 2 to 6 packets are in findings.

**Cause.** As in N770: the next query's own packet is not yet due, so it is tied to the dropped one.

**Fix.** None yet.

**Test.** Expected to fail: `tests/bugs/captures/nat_altered_query_clean.py --drop --no-own`.

**Cost.** None.
