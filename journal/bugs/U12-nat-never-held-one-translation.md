# U12: A NAT is never held to one translation for a connection that sends only lookalikes of other connections' packets.

Status: open
Class: CLEAN

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A NAT is never held to one translation for a connection that sends only lookalikes of other connections' packets.

**How to see it.** no test

**Test.** None yet.
