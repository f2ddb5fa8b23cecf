# N553: for 4 s after a new key, a renumbering firewall's traffic is of unknown contents

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N405](N405-restart-makes-normalizer-accused.md) caused it.

**How it showed.** A firewall gives random IP ids, and blocks 1%. After a new key 3,337 packets are counted as `tap_overflow`, though no two have equal data.

**Cause.** A normalized packet was in doubt if it overtook another, until one had surely left. With new ids none surely leaves, and all overtake the first blocked one.

**Fix.** Only a segment that seems shifted is in doubt so, and only within 0.4 s of the log's start, or of a packet's leaving that is like none inside.

**Test.** `tests/bugs/verdicts/new_key_blinds_renumbering_firewall.py`.

**Cost.** None.
