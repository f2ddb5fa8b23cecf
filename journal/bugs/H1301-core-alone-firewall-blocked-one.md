# H1301: On the core alone: a firewall that blocked one keepalive can replay one 177 s later, with no finding or doubt.

Status: open
Class: CLEAN

**Found by.** A model that reviewed 27175e74, and ran the core alone. That is not our own run.

On the core alone: a firewall that blocked one keepalive can replay one 177 s later, with no finding or doubt.

**Test.** None yet.
