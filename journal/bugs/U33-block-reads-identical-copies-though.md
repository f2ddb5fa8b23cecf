# U33: A block reads identical_copies though no copy was harmed.

Status: open
Class: CAUTIOUS

**Found by.** A model that listed what the documents and tests of 27175e74 admit. What follows is from its list, and is not our own run.

A block reads `identical_copies` though no copy was harmed. Not traced; it may be N1425.

**How to see it.** Run once: `simulate --seed 3085663403000036` fails with `unknown_without_cause`

**Test.** None yet.
