# N552: after a new key or a restart, a normalizer that renumbers IP ids is accused of `drop`

Status: fixed

**Found by.** A tester (a model), on the real programs. The fix of [N405](N405-restart-makes-normalizer-accused.md) caused it.

**How it showed.** A function gives random IP ids to 500 bare ACKs, equal segments or equal datagrams a second. All arrive, and 57 to 95 are told as dropped.

**Cause.** For 4 s the witness marked each normalized packet by its id. A later one's new id met a mark by chance, and the packet that it really was then never left.

**Fix.** An id no longer marks a packet. Only a segment that seemed shifted is marked, and only its whole digest meets the mark. So N405 is open again for fragments, and [N450](N450-shifted-lookalikes-after-a-restart.md) for segments with ids.

**Test.** `tests/bugs/verdicts/new_key_accuses_normalizer.py`, in four forms.

**Cost.** Those two bugs, which need a slow function as well as payloads that repeat.
