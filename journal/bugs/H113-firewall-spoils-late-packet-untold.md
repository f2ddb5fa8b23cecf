# H113: A firewall that holds a packet for a second can let it out with a wrong checksum or a TTL of 1, and nothing is told.

Status: fixed
Class: CLEAN

**Found by.** A tester (a model), on the real programs of 27175e74. The figures of how it showed are from its runs.

**How it showed.** The firewall holds a packet for 1 s, and lets it out with a TTL of 1 or a wrong checksum. It passes the next function and the exit. No finding, no stray, and every block is clean. So too with a TTL lowered to 2, which the next function takes to 1.

**Cause.** An exit was compared with its entry only while the class was inside. Of a blocked packet the hop kept just the name.

**Fix.** It keeps the entry's TTL and health too. A blocked packet that comes out harmed is a `modify`. So is one whose TTL fell steeply, if it then dies.

**Test.** `Excuses.H113_*`. The tester's script passed on the real programs, with and without its trigger (one run each).
