# N771: in capture files, a query that a NAT dropped can read clean among queries that differ only in their port

Status: fixed

**Found by.** A tester (a model), with N770. The last release has it too.

**How it showed.** The NAT drops one such query and sends nothing of its own. The run exits 1, but the query's block was vouched for in 7 of 10 recordings, and 2 to 6 packets were in findings.

**Cause.** As in N770: the next query's own packet is not yet due, so it is tied to the dropped one.

**Fix.** For a frame that is not TCP, the first search takes in the packets that are due within the clocks' tolerance, 10 ms. TCP keeps the narrow first search, because of N461.
Lookalikes in TCP, and a frame that leaves over 10 ms sooner than those before it, were not tried.

**Test.** `tests/bugs/captures/nat_altered_query_clean.py --drop --no-own`.

**Cost.** In mixed traffic, TCP segments are inside the function up to 10 ms sooner, which may widen N461. It caused [N820](N820-nat-port-of-a-later-lookalike.md).
