# N777: in capture files with tens of thousands of hosts, a connection sent to an odd receiver can read clean

Status: open

**Found by.** A tester (a model), as a lead. The last release has it too.

**How it showed.** Among 40,000 hosts, one of two connections to a late host went to a strange receiver, and its block was intact. For an early host it is unknown.

**Cause.** The table of hosts takes no new key once it is full, and any choice is usual for a host that was not counted.

**Fix.** None. Refusing such a host's choice makes the block unknown. But it would also doubt every honest, little-used next hop of a large capture, so it was not kept.
The first reading could instead count only the hosts that have a rare choice, which needs one more reading.

**Test.** Expected to fail: `tests/bugs/captures/odd_receiver_among_many_hosts.py`.

**Cost.** None.
