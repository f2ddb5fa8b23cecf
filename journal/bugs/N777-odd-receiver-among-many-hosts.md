# N777: in capture files with tens of thousands of hosts, a connection sent to an odd receiver can read clean

Status: fixed

**Found by.** A tester (a model), as a lead. The last release has it too.

**How it showed.** Among 40,000 hosts, one of two connections to a late host went to a strange receiver, and its block was intact. For an early host it is unknown.

**Cause.** The table of hosts takes no new key once it is full, and any choice is usual for a host that was not counted.

**Fix.** A rare choice is no longer usual for a host that was not counted, nor where the table of choices had no room. That alone was tried before and not kept, since it doubts the honest, little-used next hops of a capture
with over about 10,000 hosts. So the tables now hold about 300,000 hosts. Below the old cap nothing changes, so no random captures were compared for this fix.

Not changed: the table of connections begins anew when it is full, and then shows nothing against the up to 1,024 packets that wait to be judged. Their change must still be the link's habit.

**Test.** `tests/bugs/captures/odd_receiver_among_many_hosts.py`, and `LinkHabits.*` in `tests/captures/uncovered_test.cc`.

**Cost.** Up to 32 MiB for each of three tables, in captures with that many hosts. Past the cap, a block with a packet to a rare next hop is unknown.
