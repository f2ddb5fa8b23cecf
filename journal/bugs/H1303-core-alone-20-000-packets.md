# H1303: On the core alone: at 20,000 packets/s a chain's first excuse lasts 51 s.

Status: open
Class: CLEAN

**Found by.** A model that reviewed 27175e74, and ran the core alone. That is not our own run.

On the core alone: at 20,000 packets/s a chain's first excuse lasts 51 s.

**Test.** None yet.
