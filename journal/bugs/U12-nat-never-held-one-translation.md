# U12: A NAT is never held to one translation for a connection that sends only lookalikes of other connections' packets.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A NAT is never held to one translation for a connection that sends only lookalikes of other connections' packets.

**How to see it.** no test

**Test.** `tests/finds/field/nat_splits_connection_of_lookalikes.py`, which is expected to fail. With the connections' keepalives 5 ms apart, one that leaves from another's port is clean. At 50 ms it is unknown, but two connections can still trade ports and read clean.
